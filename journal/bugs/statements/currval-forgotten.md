# A failed engine cost a session its currval

Found by a model tester of the core, as P62 with seed 11006.

**Showed.** `currval` gave `55000` after a write that drew nothing had met a frozen engine.

**Cause.** `WriteAttempt` forgot all the session's values whenever it had to read a committed write's answer back.

**Fix.** It forgets them only if the statement names a sequence.

**Open,** as `lost-currval`. The values that such a statement drew were known only to its engine, and its rows need not show them.

**Test.** Two in `FailuresTest`, one of them an expected failure.
