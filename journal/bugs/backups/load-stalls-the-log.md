# One long load stalled the backup of every table

**Showed.** A transaction loaded 155 MB in 60 s, at a third of the bucket's speed. From its commit on, nothing reached the backup's log for over 14 s, and a lost cluster lost as many seconds of payments.

**Cause.** The backup learnt of a file only from the commit that named it, and the log waits for its files.

**Fix.** `EarlyCopier` lists the cluster's store, and copies the files of rows and indexes that it has seen twice and the destination lacks. Manifests still go only with their commits. It gives way while the log or a base copies files.

**Cost.** A listing of the store every two seconds, or for at most a tenth of the time. Files that are never committed stay in the backup until expiry. It copies one file at a time.

**A first try** took only files named since the backup's run began. A second model tester restarted the controller during a load, and the stall came back: a lost cluster lost 15 s. The bound is now the oldest position that open work holds.

**Test.** `ContinuousBackupTest.theFilesOfALongLoadAreCopiedBeforeItsCommit`.

Found by: a model tester of the operator's tools.
