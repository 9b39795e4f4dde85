# A take-over lacked its source's last commits, or made the source lose one

Found by: a model tester of lakes, and a model reviewer.

**How it showed.** A table at `v7.metadata.json` got its next commit as `00000-UUID.metadata.json`, and was taken over with 2 of 4 rows. So was one whose writer had set `write.metadata.path`.
Separately, SeaweedFS 4.18 acknowledged both a take-over's tag and an append that raced with it, and kept only the tag.

**Cause.** A later file was known only by the number in its name. The tag was set whenever the current snapshot had not changed, though a writer might be in the middle of a commit.

**Cure.** `LaterFiles` reads every metadata file in the table's folder that may be later, and goes by its log, its time and its sequence number. For metadata outside the folder, a take-over looks for data files that are newer than the adopted file.

`WriterTraces` lists the source's folder as the wait begins, as it ends, just before the tag's request, and after it. Any new file refuses the take-over.
So does a list of manifests, under a minute old, that would follow the current snapshot. For a folder, so does such a file under `_temporary`, or an empty `.parquet`.

**What remains.** No client can make a catalog atomic. A commit can still race if its first file, its manifests and its request all fit between the last listing and the catalog's write of the tag. The listing after the tag then refuses the take-over and names the file.
Committing the lost snapshot again was rejected, since nobody can tell whether its writer was told that it succeeded.

**Cost.** A take-over lists each table's folder up to four times. A look at a metadata file lists the table's folder, and not only its metadata.

**Test.** `LakeWritersTest`: `noTagIsSetWhileACommitIsUnderWay`, and the two `aTakeOverNotices` tests.
