# TRUNCATE never freed full disks

**Seen.** With the blob disks full, a truncated table's files stayed for ever, and once its tail was full the `TRUNCATE` itself got `40001`.

**Cause.** Only a flush releases a checkpoint's runs, and it must first store a history file, which the disk refused.

**Fix.** History files may use seven eighths of the disk's reserve. A flush first publishes the tail up to its last truncation, which needs no other file.
A full tail takes a truncation.

**Test.** `ReplicatedStoreTest.aFullDiskStillTakesWhatLeadsToFreeSpace`, `RoomTest`, `LongTailTest`.

It has had no independent try.

Found by: the review that made the list of known bugs.

**Still open,** found by a model tester of backups: `ATTACH PARTITION`, and a delete that also updates another table, get `53100`. `Commit.mayUseReserve` wants each part to shrink.
