# A transaction's own `ATTACH` or `DETACH` let it overwrite a later update

**Found by** a model tester of clients. Under `REPEATABLE READ` a transaction read 100, another added 50, and the first attached the table. It then read 150, and could write 90.

**Cause.** These commands copy the newest rows to another stored table, where they are the transaction's own. A source that had changed since the snapshot was closed to later statements, but the target was not.

**Cure.** The target is closed with its source. Later statements on it get `40001`, and a retry cures that. PostgreSQL refuses the write too, but still answers the read.

**What that caused.** A model tester showed that a job which detaches an old partition and reads it was refused on every retry, while others wrote another partition.
If the table has changed, `DETACH` now compares a digest of the partition's rows at the snapshot with one of its newest, and closes the target only if they differ.

**Left.** Under `SERIALIZABLE`, and for a second partition in one transaction, any write to the table still closes it. `LOCK TABLE` before the first query avoids that, as the error's hint says.

**Test.** `SnapshotsTest.rowsThatItsOwnChangeOfPartitionsHasMovedAreNotNewerThanItsSnapshot` read 150 in both forms. `aPartitionThatItHasDetachedCanBeReadThoughAnotherWasWritten` got the `40001`.

**Cost.** Two more scans of the partition, under `REPEATABLE READ` in a table that has changed.
