# Old rows got new columns, and a partition replaced a stored NULL

Found by: two model testers of lakes.

**How it showed.** Under `REPEATABLE READ`, a column that the source had added with the default `EUR` was NULL in the snapshot's rows. Separately, a file with `'eu'` and NULL in the partition `'eu'` gave `'eu'` twice.

**Cause.** A column that a lake adds was treated like one of `ADD COLUMN`, which changes no row. An identity partition's value was always preferred to the file's.

**Cure.** A statement on an old snapshot of a followed table gets `40001` if it uses a new column, or all columns after one was dropped. A partition's value is not used for a file whose manifest counts NULLs in that column.

Giving the old rows the default was rejected: one look can bring a column together with new rows, so that state may never have been the source's.

**Cost.** Such a transaction must run again. A manifest without counts of NULLs is still believed.

**Test.** `FollowedTablesTest`: `repeatableReadDoesNotMixOldRowsWithNewColumns` and `aStoredNullIsNotReplacedByItsPartition`.
