# A file with no sound copy cannot be put back

Found by the review that made the list of known bugs.

**Shows.** With one object damaged in S3, reads of it fail, and the ways on are the bucket's versions or a restore.

**Why it is a limit.** No store keeps data of which every copy is destroyed, and no damaged byte is served. A file in S3 is as safe as its bucket.
Backups that share a file share one copy, which is what `--since` asks for. `backup --since` and `restore` read every byte first, and refuse a damaged one.

**Tried.** 9b7b4225 gave `check` an option to take such files from a backup. It worked, and was taken out again, as it is a new feature.

**Test.** `S3ClusterTest`, and `BackupTest.noBackupIsMadeOverADamagedSharedFile`.
