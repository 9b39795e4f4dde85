# A wrong answer on a rare value is served until a sample finds it

Known from the design. It is open, as `unsampled-drift`.

**Showed.** With a planted fault on one value, the first client gets -30 for -38.

**Cause.** Witness tables cannot hold every value. Only running each statement on both engines first would tell, which is what a verified table does, at twice the work and with engine A kept running.

**Test.** `DriftTest.noClientSeesAFaultOnARareValue`, an expected failure.
