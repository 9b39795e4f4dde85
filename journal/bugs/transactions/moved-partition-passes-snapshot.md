# A transaction's own `ATTACH` or `DETACH` let it overwrite a later update

**Found by** a model tester of clients. Under `REPEATABLE READ` a transaction read 100, another added 50, and the first attached the table. It then read 150, and could write 90.

**Cause.** These commands copy the newest rows to another stored table, where they are the transaction's own. A source that had changed since the snapshot was closed to later statements, but the target was not.

**Cure.** The target is closed with its source. Later statements on it get `40001`, and a retry cures that. PostgreSQL refuses the write too, but still answers the read.

**Test.** `SnapshotsTest.rowsThatItsOwnChangeOfPartitionsHasMovedAreNotNewerThanItsSnapshot` read 150 in both forms.

**Cost.** None.
