# A reader that waited for a partition's new bounds got `40001`

Found by a model tester of transactions.

**Showed.** One transaction detached a partition, and perhaps attached it again. Another, under `READ COMMITTED` and through another proxy, waited to read the partition, and was then refused with no fault.

**Cause.** A reader locks the partition and then its table. A change that has the whole table does not announce its partitions' locks, so the reader took the first in its own proxy and waited for the second.
It then planned again, with the partition's new id, and kept the old one among the relations that it had read. At the next change of any definition, that looked like a relation dropped under its lock.

**Wrong guess.** A written case never showed it, and nor did the first two forms of the test. A new proxy does not take locks by itself yet, so its reader waited for the partition, which was handled.

**Fix.** A reader that finds the table redefined forgets the partitions that it has just locked, if they have gone.

**Test.** `ReboundPartitionTest`; two of its four cases failed before.
