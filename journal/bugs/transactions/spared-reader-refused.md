# A `REPEATABLE READ` reader of one partition was refused when it went on

Found by a model tester of the fixes. It was a regression from [sparing the readers of other partitions](stronger-locks.md).

**Showed.** A transaction read one partition, and another session emptied, dropped or attached a second. The first then got `40001` for a statement on the parent. PostgreSQL commits it, and so did the last release.

**Cause.** The change no longer waited for the reader, and an older snapshot serves only statements that name unchanged partitions.

**Fix.** Under `REPEATABLE READ` and `SERIALIZABLE`, a reader takes the lock that stands for all partitions.

**Cost.** The change waits for such readers, as in the last release. The case in which it did not is now an open one of `stronger-locks`.

**Test.** `ReadersOfPartitionsTest.theReaderOfOnePartitionGoesOnToUseTheTable`.

**Open,** as `stronger-locks`. The tester also found an older deadlock: `ATTACH` waits for a reader of the table that joins, who then reads the parent and gets `40P01`. No fix was tried.
