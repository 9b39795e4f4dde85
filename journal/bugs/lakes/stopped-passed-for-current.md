# A stopped table passed for current, and a folder showed half of a job

Found by: a model reviewer of the promises.

**How it showed.** A table whose source had moved on, or that no controller watched, answered from its old snapshot with no error. A Spark job's files appeared one by one.

**Cause.** Only `turntable.adopted` knew of a stop. A listing left `_temporary` out, and took the rest.

**Cure.** A proxy asks the controller about each followed table that it reads, once a second at most. A read gets `55000` once the table has been unable to follow for five seconds, which lets a file be written in place.
It gets `40001` after a minute without a look. The verdict is tied to the table's version, so a read just after `adopt` succeeds.

A mark in the table's definition was rejected. It would redefine 40,000 tables in an outage, and no one could set it while no controller runs.

`JobMarks` holds a folder's changes back while `_temporary` has a file that is newer than `_SUCCESS`.

**What cannot be known.** Without such marks, a folder with half of a job's files is byte for byte a folder with all of a smaller job's. The same holds for a committer that moves each task's files at once, between two tasks, and at adoption there is no earlier state to stay at.

**Cost.** Reads of a stopped table are refused, where they got old rows. Statements on followed tables take no batch, piece or shared template. The new request `adoption.behind` is one that an older controller does not serve, and then reads go on.

**Test.** `FollowedTablesTest.aStoppedTableIsReadOnlyAtAnEarlierTime`, `StoppedSourcesTest` and `FolderSourceTest.aJobIsShownOnlyOnceItHasFinished`.
