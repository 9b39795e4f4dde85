# A reader that waits for a partition's new bounds gets `40001` (open)

Found by a model tester of transactions.

**Shows.** One transaction detaches a partition and attaches it again. Another, under `READ COMMITTED` and through another proxy, waits to read the partition, and is then refused with no fault. A retry succeeds.

**Cause.** Not traced beyond `Conflicts.readOvertaken`. The reader may keep a partition's lock from its first plan. No fix was tried.

**Test.** None. The same steps as a written case gave PostgreSQL's answer five times of five, on both engines.
