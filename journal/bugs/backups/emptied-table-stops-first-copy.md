# A lost file stopped a first copy even after its table was loaded again

**Showed.** Every copy of a file was lost. After `TRUNCATE` and a new load, `backup --continuous` still failed on that file.

**Cause.** A table names the files from before its emptying until it is flushed. Only the single backup knew that.

**Fix.** A base that misses a file flushes those tables too, and a first copy then tries again at once.

**Cost.** None for a base that finds its files.

**Test.** `ContinuousBackupTest.aLostFileOfAnEmptiedTableStopsNoFirstCopy`.

Found by: a model tester of the operator's tools.
