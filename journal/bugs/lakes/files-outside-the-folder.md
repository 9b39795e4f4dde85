# A table's writer could make the cluster read any file

Found by: two model testers of lakes, and a model reviewer.

**How it showed.** A role that could read one table got the rows of another bucket's file, of a folder behind a symbolic link, or of a file below the wider `location` that the writer had put in the metadata.

**Cause.** Only a shared path was confined, only by the text of a location, and to a folder that the metadata named.

**Cure.** `TableFolder` opens every store. In S3 it allows one prefix, and no `..`. On a path it checks the real path, and then opens it part by part without following links, so that a swap in between gains nothing.
The folder is where the metadata file lies, or `--root`. A catalog's table also needs `--root` if its log shows that it has moved, or if its folder holds another table.

A table that was adopted before may rightly have files elsewhere, and after a take-over has no other copy of them. So what was described before stays readable, and the next snapshot is confined.
The end of the stored root tells the two apart, in a way that the last release reads as the same folder. Rewriting every root at the upgrade was rejected: it would redefine up to 40,000 tables.

**What remains.** A catalog is trusted to say where a new table lies. One that lets a writer create a table on top of another's files cannot be told from a table that was made again.

**Cost.** A read on a path makes a few more system calls. Adopting a catalog's table lists its folder once. No record changes.

**Test.** `LakeWritersTest`: `aTableInS3ReadsOnlyItsOwnFolderOrTheRoot`, `aLinkDoesNotLeadOutOfAFolder` and `theMetadataDoesNotChooseItsFolder`.
