# A blob disk that only earlier releases had opened was taken for the cluster's own

**Showed.** In a test: another cluster's disk without a note was served and counted as full. Clean-up deletes such files, since the catalog does not know them.

**Cause.** Only this release's note says whose a disk is.

**Fix.** A disk without a note must prove itself before its node starts. Files have random names, so it does if it holds one that the catalog names, has none from beyond the log's end, and an earlier release made the cluster.
Otherwise all its files get hard links under `aside/`, and it counts as new. If it lacks every named file that it should hold, it also starts empty. A restore writes the note, and a node does so before its first put.

**Tries.** Refusing to start was rejected: a cluster's own disk that was away while all tables were rewritten looks the same, and must start.

**Cost.** Such a disk keeps its old files until someone deletes `aside/`. A disk [from before a restore](blob-disk-before-restore.md) can pass.

**Test.** `OriginsTest`.

Found by: the review of the first fix for B217.
