# After an early power cut, blob nodes disowned their disks (B279)

**Showed.** The power failed just after a new cluster had stored a table. All three blob nodes then took their disks for another cluster's, and linked their files into `aside/`, which nothing frees. No row was lost.

**Cause.** The note `seen`, which names the cluster, was never synced, while the files beside it were. It also grew with its numbers, so a later cut could have kept the old length with the new bytes.

**Fix.** The note is one sector of 512 bytes. It is synced, with its directory, when it is new, unreadable or shorter than that. A node writes it before it takes any file.

**Test.** `SightingFilesTest` checks the length. The cut itself needs root and a loop device: ext4 was shut down without a flush, which showed the fault before the fix and not after it.
