# A folder shows no rows while Spark overwrites it (partly open)

Found by: a model tester of lakes.

**How it showed.** Under Spark 4.1.2 a table of 3,000 rows counted 0 for four seconds of each job. A take-over in that time succeeded, and the table stayed empty.

**Cause.** Spark deletes the old files and makes the empty directory `_temporary/0`. `JobMarks` sees only files, so nothing is held back until a task opens one.

**Cure, in part.** A take-over refuses a folder without a Parquet file. That costs the take-over of one that is meant to be empty.

**Still open.** Reads miss the rows, and so does a take-over if the job deletes only a part of the folder. Both stores would have to list directories, and S3's markers for them.

**Test.** `LakeWritersTest.aFolderThatAJobHasEmptiedIsNotTakenOver`, and `FolderSourceTest.aJobThatHasOnlyEmptiedTheFolderIsHeldBack`, which is expected to fail.
