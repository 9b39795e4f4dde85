# SERIALIZABLE refused transactions that had no conflict

Found by: a developer's fault run, and the review that made the list of known bugs.

**Showed.** A read by `k + 0 = ?`, `OR`, `LIKE` or `IS NULL` conflicted with a change to any row. So did 300 ranges beside a load of 20,000 rows that met none of them. On a busy table no retry cured either.

**Cause.** A read's region held only comparisons of a column with fixed values. And each changed row was tested against each range, so the check gave up after 5 million tests.

**Fix.** The proxy keeps every conjunct that it can compute again from one table's row, with the read's time zone and clock (`Demands`). The engine sends it the two states of each row that the comparisons alone would have refused for,
and the proxy tests those. An error counts as a conflict. On the side of an outer join that gets NULLs, only a condition that rejects NULLs counts. Conditions also pass through set operations, `GROUP BY` keys and joins to `VALUES`.
Ranges are in an interval tree, and the limit is gone.

| Rejected | Why |
| --- | --- |
| Send the condition to the engine | It would have to be bound again, in two dialects and by two releases. |

**Cost.** The changed rows' used columns travel to the proxy, so a commit beside a large harmless change takes as long as reading that change, where it was refused at once. The request has a new field. An engine of the last release ignores it, and refuses as before.

**What remains.** A condition with a subquery, a stored or volatile function, or another row's value narrows nothing.

**Test.** `SerializableTest`: 21 of 28 new reads failed before, as did `manyRangesAreCheckedAgainstManyRows`, which replaces the test of the limit. Of 2,860 random queries with joins and set operations, each beside one random change, all 179 whose answers changed were refused. So were 684 of the others.
