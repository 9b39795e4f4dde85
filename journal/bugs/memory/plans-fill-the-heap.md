# Spare plans filled a proxy's heap, and paused it

Found by a model tester of clients, in [the fix of a crash](plans-of-long-prepared-statements.md).

**Showed.** After some 210 prepared queries of 75 kB, other clients of that proxy waited 7 to 15 s, over and over.

**Cause.** The plans were held softly. They filled the heap, and each full collection freed only a few.

**Fix.** They are held weakly, so any collection that meets one frees it.

**Cost.** A statement that is too long for the plan cache is bound again more often. A model tester saw such runs take 500 ms, where the worst had been 15. That tester's short rerun of the first case stalled neither build, so the cure is not confirmed on real processes.

A session's last prepared query keeps its plan until it runs, and a long one is [charged for that](plans-of-long-prepared-statements.md).

**Test.** `PreparedStatementsTest.theReleasedPlanOfALongStatementGoesBeforeTheHeapIsFull`, which failed before.
