# The checkers excused too much (B3, in part)

**How it showed.** By reading. Any overlap with a freeze excused a whole wait, and the simulation recorded each freeze as lasting the whole storm.
It timed neither a `ROLLBACK` nor a statement that died with its proxy. Its last reads used a new proxy, so an old one that never recovered would have passed.

**Fix.** Both checkers subtract only the time in which the statement's proxy stood still. The simulation times those two kinds of statement, and after
the storm each surviving proxy must write and read every ledger. No limit, seed or fault was changed. A seed runs as before up to the end of its storm.

**Test.** `CheckerTest.aShortFreezeDoesNotExcuseALongWait`. The simulation's 100 seeds, its scenarios and its drills pass under the stricter rules.

**Still open.** Neither workload has index DDL, views, partitions or `MERGE`. `turntable faults` does not time logins, and its `--observe` excuses a proxy that hangs by itself.
