# Work at the limits that is still slow, refused or uncounted

Found by: a model tester of limits, and a model reviewer. None has had a real attempt.

| Known issue | Shows | Cause | A cure would need | Test, expected to fail |
| --- | --- | --- | --- | --- |
| `long-unique-prefixes` | 200 inserts beside 50,000 unique texts with one prefix of 540 bytes had no answer in 30 s. | `KeyPart` cuts a value at 512 bytes, so a look-up reads every row that is cut alike. | A hash of the rest in the entry. That is a third stored form of an index, behind a cluster version. | `IndexTest` |
| `many-parents` | 900,000 children of as many parents got `53200` at a heap of 502 MB. | Each parent is a lock of its own until the commit. | A compact form for many shared locks, which also passes on at a flip. | `GreedySessionsTest` |
| `kept-definitions` | By reading. | An open snapshot keeps definitions that have been replaced, and nothing counts them. | A charge for each set that only transactions hold. | `GreedySessionsTest` |
| `backups-of-many-files` | A million names filled a heap of 48 MB. | `FileCopier.copyAll` and `Expiry.keepOnly` hold every name. | Merging sorted listings, and a base whose list of files is stored in parts. | `ManyFilesTest` |
