# Unsent rows passed for a difference that was meant

B260, left open by the fix of [unsent changes](unsent-changes.md).

**How it showed.** A table had a trigger that sends its rows elsewhere, or a publication without deletes. Rows that the source wrote while it was unlogged never arrived, and the state stayed `following`.

**Cause.** A comparison cannot tell missing rows from those that are meant to differ, so any difference of the right kind was excused.

**Options.**

- Excusing nothing would stop an archive at each `TRUNCATE` or dropped partition of its source.
- The source's catalogs show `TRUNCATE`, `VACUUM FULL` and `SET LOGGED` alike, as a new file. Only a TOAST table's id tells them apart, and not every table has one.
- A running count or hash of the rows sent misses unsent updates, since the stream has no old rows.
- The rows' own `xmin` does tell them apart. `VACUUM FULL` keeps it, `ALTER TABLE` gives every row a new one, and after `TRUNCATE` each row is from a transaction of the stream.

**Fix.** The last. Each table has a *horizon*: a transaction of the source before which its stamp is known not to have changed. It is stored with the memberships, where earlier releases ignore it.
An excuse now also needs `RowOrigins`: each changed partition has a row from before the horizon, or only rows of transactions that arrived. A rewrite in such a transaction shows in the order of its commands.
For a table that may differ, the horizon moves on when the stream is idle after a write, or every two seconds (`SentWrites`).

**Cost.** One query of the source and one more commit at those moments, only for such tables. A stream names no subtransaction, so rows under a savepoint count as unsent. That stops a table that is meant to differ, and only if none of its rows is older than the horizon.

**Left.** Nothing on the source shows a row that was written and removed unsent, as by a later `TRUNCATE`. Nor does the order of commands survive another command on the table before the check, which matters only if the rewriting transaction also sent a change to it.
[A later fix](unproven-changes.md) narrows both.

**Test.** `SubscriptionGapsTest`.
