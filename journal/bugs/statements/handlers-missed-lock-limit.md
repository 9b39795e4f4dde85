# WHEN OTHERS missed too many advisory locks

Found by a model developer.

**Showed.** A function that took 50,000 advisory locks got `53200` past its handler. PostgreSQL's handler takes it, at lock 12,785 with the default settings.

**Cause.** All of class `53` counted as Turntable's own.

**Fix.** The limit is now 13,000, where PostgreSQL has failed too, and its error counts as PostgreSQL's. The other places that raise class `53` in a statement are the memory limits and a node's or the blob store's full disk. PostgreSQL has none of those at the same point, so they must still be named. `RAISE` with such a code was always caught.

**Cost.** A session can hold 3,000 more locks.

**Test.** `cases/limits-in-handlers.txt`.
