# A row among a function's outputs was spread into columns

B174. Found by a model tester of applications.

**Showed.** Aliases named other values.

**Cause.** Every record in `FROM` was spread, and not only a function's sole result.

**Fix.** Only that is spread. A view that was stored with the spread columns keeps them.

**Cost.** None.

**Test.** `cases/routine-values.txt`.
