# A file with no sound copy could not be put back

Found by the review that made the list of known bugs.

**Showed.** With one object damaged in S3, the only ways on were to empty its table or to restore the whole cluster. Both gave up confirmed writes, though a backup had the very file.

**Fix.** `check --from BACKUP` puts back each file that it cannot read. Files never change, so later writes stay.

**What stays, as a limit.** No store keeps data of which every copy is destroyed. A file in S3 that no backup has is as safe as the bucket.
Backups that share a file share one copy, which is what `--since` asks for. No command vouches for a damaged one: `backup --since`, `restore` and `check --from` read every byte first, and refuse.

**Test.** `BackupAfterLossTest`, `S3ClusterTest`, and `BackupTest.noBackupIsMadeOverADamagedSharedFile`.
