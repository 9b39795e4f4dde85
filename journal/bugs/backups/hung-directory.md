# A directory that hung wedged the controller, and the status missed it

**Showed.** The destination's disk hung while files were being copied. `turntable.blockers` got `40001`, and `migrate` did not end. If it hung while no file was being copied, `backup --status` named no problem and exited with 0.

**Cause.** Up to 48 virtual threads copy files. A blocked file call keeps its carrier, and the controller's handlers need the same few. The status reported only exceptions, and a call to a directory has no deadline.

**Fix.** A virtual thread hands its call to a platform thread. The status reports a directory that has ended no call for 15 s. The call is not given up, since a head that landed late would replace a newer one.
The time since the last copied file would not do as the measure: a slow bucket shares its link among 48 MB of files, and may end none for minutes.

**Cost.** Up to 48 more threads while files are copied.

**Test.** `LocalFolderTest`.

Found by: a model tester of backups.
