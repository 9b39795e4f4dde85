# A blob disk from before an earlier release's restore lost its newer files

Found by the review of [the fix for foreign disks](foreign-blob-disk.md).

**Showed.** In a test: once the restored cluster's log had outgrown it, such a disk was taken as it was, and nothing kept its newer files from clean-up.

**Cause.** It shares the backup's files, and its newer ones look like any cluster's garbage. An earlier release's restore left no lasting mark.

**Fix.** Every disk without a note gets hard links to all its files before it serves. The node then lets go of those that this cluster's tables need, and keeps the rest under `aside/`.
The links also lay directly under `aside/`, where the docs' steps said `aside/objects`. They now lie there.

**Tries.** Keeping all links was rejected: every upgrade would come to hold a second copy of the data.

**Cost.** After an upgrade, up to a retention's garbage stays until someone deletes it. Each blob node reads the manifests of its tables once.

**Test.** `OriginsTest.aBlobDiskFromBeforeAnEarlierReleasesRestoreKeepsItsNewerFiles`.
