# After a clock was wrong, `restore --at` gave another time

**Showed.** The clock was ten minutes ahead for two seconds. A restore to a mistake 20 s later named the right time, and lacked the 200 payments in between. With a clock that was behind during a base, it had the mistake too.

**Cause.** The replay stopped at the first command that was not before the time, and the base was chosen by its time. Both assumed that times never fall.

**Fix.** `TimeFinder` first finds the position with `TimeSearch`, which `turntable.as_of` uses, and the replay goes by that position. A time that came twice is refused. A head whose time is later than the base after its gap vouches for nothing.

Reading a week of log for each restore would be millions of files. The bases' times say which hour to read, but miss a wrong clock that came and went between two. So a run notes each fall in a file's name.
A backup of the last release has no notes. There, only a time that the wrong clock itself showed, in another hour, is still read as the true time of that name.

**Cost.** A restore to a time reads the segments between two bases once more. Earlier releases ignore the new folder.

**Test.** `RecoveryTest`, in the four tests that set the clock off.

Found by: a model tester of backups.

**Another form,** found by a second model tester. If the clock was behind when a stopped backup began again, a time in the gap gave a later state, because the clock's jump forward looked like an idle spell. Times from the old head until the first later commit are now refused (`RecoveryTest.aNewBaseWhoseClockWasBehindHidesNoGap`). `--status` still shows the gap too short. A clock that is behind by less than the gap's length cannot be told from a right one.
