# `backup --stop` and `down` left acknowledged commits out, and exited with 0

**Showed.** With a healthy bucket at 4 MB/s, a load of 60 MB and a later payment were acknowledged. `--stop` succeeded, and the restore had neither.

**Cause.** The command waited 5 s and then dropped the order, after which the members forget the commands. A stopping controller waited 2 s, and `down` stopped it together with the proxies.

**Fix.** `--stop` waits for as long as the backup makes progress. After 15 s of trouble it fails, and leaves the order. A destination that is lost for good then needs a way out, which is `--force`.
`down` stops the proxies, waits in the same way for up to two minutes, stops the rest, and fails if the backup may lack a commit. It does not refuse to stop, since the commits stay in the cluster.

**A first try** took silence for "no backup". A second model tester killed the controller and the catalog's majority: `down` exited with 0, and the restore lacked 50 rows. The directory now keeps a note, `backup-ordered`, from `--continuous` until `--stop`. A backup that e0207af34 began has no note until the command is run again, and a `down` with no running node checks nothing.

**Cost.** Each `down` asks the catalog whether there is a backup, for up to 5 s if that does not answer. Scripts that stop a held-up backup need `--force`.

**Test.** `ContinuousBackupTest.aStopFailsAndTheBackupGoesOnUntilItHasTheLastCommit`, `BackupAtDownTest`.

Found by: a model tester of backups.
