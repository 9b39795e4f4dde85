# A row among a function's outputs was spread into columns

B174. Found by a model tester of applications.

**Showed.** Aliases named other values.

**Cause.** Every record in `FROM` was spread, and not only a function's sole result.

**Fix.** Only that is spread. A view that was stored with the spread columns keeps them.

**After a step back.** A model tester found that fd38b102 still spread the row in a view that this release had made, and answered with its first field. Such a view now has the mark by which that release keeps records whole (`StoredOutputsTest`). No mark fits a `ROWS FROM` that also has a row to spread, so that release still misreads those.

**Cost.** None.

**Test.** `cases/routine-values.txt`.
