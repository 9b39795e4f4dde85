# Two clusters got into one destination

**Showed.** A second cluster was given a destination while the first copy of another was under way. Both stored a head, and one went on with a healthy status. A restore gave the other's tables if its log was the longer.

**Cause.** Only a head said whose a destination was, and a run checked before its base, which may take hours. The survivor was chosen by the runs' names, and the log to restore by position.

**Fix.** A run stores a claim before its first byte, and looks for other claims afterwards. That needs no conditional write, only a list that shows finished writes. The command claims too, so that a refusal leaves no order.
A claim holds a fresh sighting, since an origin does not tell a cluster from its copy. For destinations that already hold two clusters, a restore follows the one that went on.

A single file with the owner's name was considered and not built: without conditional writes, two can each write it and read their own back.

**Cost.** A few requests at the start of each run, and a folder that earlier releases ignore. A first copy that was abandoned keeps other clusters out until the destination is emptied.

**Test.** `ContinuousBackupTest.aSecondClusterIsRefusedFromTheFirstByteOfAnothersCopy`, `RecoveryTest.theLongerLogOfAClusterThatWasHeldUpIsNotRestored`.

Found by: a model tester of backups.
