# A reader's lock holds off `REVOKE` (B93, open)

**Showed.** A role with only `SELECT` runs `LOCK TABLE ... IN ACCESS SHARE MODE`. `REVOKE` waits, and the role reads on.

**Cause.** Rights are part of a table's definition, and a new definition waits for every lock that `LOCK TABLE` has taken.

**Fix.** None yet. The mode `READ` agrees with a new definition and might serve, but it is held more loosely than `LOCK TABLE` promises. That was read, not tried.

**Test.** `cases/rights.txt`, as an expected failure.
