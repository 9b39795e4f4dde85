# A copy of a cluster deleted the original's files in S3 (B222)

**Showed.** A copied directory names the same folder, and its clean-up took the original's newer files for orphans.

**Cause.** Nothing in the bucket said whose it was.

**Fix.** A directory notes where it ran, and a copy does not start while the original is still there. For a copy on another machine, each controller leaves its catalog's `Sighting` in the bucket.
One that finds a mark which its log does not account for says so in the bucket, and then neither cluster deletes. Giving the folder to the first claimant was rejected, since that can be the copy.

**Cost.** Up to three small requests to S3 in ten seconds. A copy on another machine, whose original has not run since, cannot be told from a move.

**Test.** `CopiedClusterTest`, `S3ClusterTest.aCopiedDirectoryDoesNotStartBesideItsOriginal`.

Found by: the review that made the list of known bugs.
