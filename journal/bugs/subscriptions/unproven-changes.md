# Changes of the source passed without a proof

B316, found by a model tester of the move, and by a model reviewer of the design.

**How it showed.** Rows were missing or stale under `following` after each of these:

- A table left one of two publications and came back.
- A transaction rewrote a table and inserted a row. Then a `GRANT` followed, or the rows were locked.
- Two columns, or two labels of an enum, swapped their names.
- Rows were written while the table was unlogged, and then truncated away.

**Cause.** A table that is [meant to differ](excused-gaps.md) went on unless a known sign of harm was found. One lasting membership counted for every kind of change, and no stamp had the labels.

**Fix.** Such a table now goes on only if each change is one of those known to be harmless. Each copy stores an `Outline` of the table beside its stamp.

| What changed | It is harmless if |
| --- | --- |
| Memberships | Each kind of change that is published, or was, has had one membership all along. |
| The name of a column or label | Nothing had the new name, and the old one has gone from both sides. |
| A new column | Every row here has the value that the source gave its old rows. This is asked before any change with that column is applied. |
| A file | It is the same file, or it has the same TOAST table, which `TRUNCATE` and `VACUUM FULL` keep and `ALTER TABLE` replaces. |
| The file of a new partition, or of a table with no TOAST table | It has an old row. Or no transaction has more rows there than it sent, and none altered the table, a column or an older index after writing them. |

The stream shows two more gaps, after which only equal rows will do: changes that came under the id of a followed partition's root, and a change whose columns have since swapped names.

**Options that lost.**

- Adding the facts to the stamp would have put every stored copy in doubt at the upgrade. An outline is stored as words that earlier releases ignore. A copy without one gets it at the first attempt.
- Comparing at each new column or label is simpler, but would hold up following for a read of the whole table.
- A hash of each row sent would prove a rewritten file outright. It needs memory for every row since the horizon, so a large reload would stop.

**Cost.** The look at the source also reads the columns' types: 78 ms in place of 46 for 600 tables, in one run. PostgreSQL's JIT made that 1.7 s, so the subscription's sessions turn it off.
A new column costs one scan of it here, and stops the subscription at once if it is missing here. The counts of sent rows double that memory, to at most 16 MB for a table.
A table that is meant to differ stops if both sides swap two names, or if a default such as `now()` gave the two sides different values.

**Left.** `unlogged-then-truncated`: a table whose columns are [all short](unlogged-varchar.md) has no TOAST table. Nothing on the source then tells a spell without a log, followed by `TRUNCATE`, from the truncation alone. Stopping at every truncation would stop each archive that is emptied nightly.
By reading, such a table can also hide a rewrite in a transaction that sent as many rows as the table holds, if later commands replace every catalog row that shows their order.

**Test.** `SubscriptionProofsTest`.
