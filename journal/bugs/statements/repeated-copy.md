# A COPY with triggers was run again without the rows that it had read

Found by a model tester, who read the code. It was then reproduced in an embedded cluster.

**Showed.** A `COPY` of 1,000 rows committed 427, and its tag said 427. It takes all of these:

- The table has a trigger, so the proxy computes the rows.
- The first lot is longer than the first chunk of 1 MB. Lots count letters and chunks count bytes, so text of three bytes a letter does it.
- The writer fails before that lot arrives, and the `COPY` gets its lock back from the next one.
- Just then another transaction commits a lock that left no row, such as `FOR UPDATE`. The new writer sends the lot back, as if the table had been locked.

**Cause.** A load is run again after that answer, as it has not read past its first chunk if an engine takes its rows. `Supplies.asValues` read further without noting it.

**Fix.** It notes that, and a second run is then refused with `40001`, as for any other load. It costs one store for each row.

**Failed tries.** A plain wait for `LOCK TABLE` does not show it, since `COPY` locks its table before it reads. Nor do flips. If the rival commits before the lock is given back, the load already got `40001`.

**Test.** `RepeatedCopyTest`.
