# A subquery that reads no table overflowed the stack

B185. Found by a model tester of applications.

**Showed.** `54001` beside a trigger or a stored function.

**Cause.** It was moved toward an engine again and again, and never cut off, since it has no scan.

**Fix.** A subquery moves only if it then becomes a part.

**Cost.** None.

**Test.** `cases/routine-values.txt`.
