# Writes after a take-over rest on files that nothing guards

Found by: a model reviewer of the promises, and a model tester of lakes. **Most of it is open,** as `unguarded-lake-files`.

**How it showed.** An object that was deleted by mistake, and uploaded again byte for byte, gave `58030` for good. No backup has such a file.

**Cause.** A file is known only by its ETag or its time, and a backup only refers to it.

**Cure, in part.** If an object has another ETag and its old size, `ContentTag` computes the old ETag from its bytes, whole or in the usual sizes of part. Each node reads such an object once.
On a path no sum of the bytes is stored, so nothing can prove them the same. The error now names the time, which the operator can set back.

**What remains.** Either a take-over or a backup must copy the files. The first ends "without copying a row", and the second needs a new kind of file in a backup, and a restore that reads it in place of the lake's. Neither has been tried.

**Test.** `S3ForeignStoreTest.anObjectThatIsPutBackReadsOnlyIfItHasTheSameBytes`. `FollowedTablesTest.aTableThatIsTakenOverOutlivesItsSourcesFiles` is expected to fail.
