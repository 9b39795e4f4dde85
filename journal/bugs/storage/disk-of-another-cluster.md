# A disk from before a restore rejoined the catalog (B217)

**Showed.** One member of three came back with its disk from before a restore, counted, led, and lost a table. A model tester of the operator's tools got the same loss from machines that restored different backups.

**Cause.** Every new or restored log starts at index 1 of term 1, so two clusters' logs matched. Nothing on a disk named its cluster.

**Fix.** Each member's directory has an `Origin`, and Raft's messages and standings carry it. Members of different origins do not hear each other, and a restarted one stops if a leader or a majority differs.
A cluster on one machine also keeps the origin outside its data. Machines restore without talking to each other, so one half follows from the secret and the backup, and the other is drawn with the first member's disk and learnt by the rest.
A directory of an earlier release gets one that follows from the secret alone. A member that is not yet trusted answers no read.

**Cost.** About 25 bytes in each message between members. Two disks that earlier releases last wrote still cannot be told apart. Blob disks name no cluster: files have random names, so a foreign disk acts as an old one.

**Test.** `ForeignDisksTest`, `OriginsTest`.

Found by: a model tester of the catalog and storage.
