# Overlapping flips were missing from the audit trail

Found by a model tester of the promises.

**Showed.** Two sessions made 74 flips, and `turntable.moves` had 59.

**Cause.** `SET ENGINE` wrote no record if the table was there already, but still sent its flip, which could undo another session's.

**Fix.** It then sends nothing. By reading, a write that moves its table back to A can still do so with no record, if two other flips fall within it. That was not reproduced.

**Test.** `AcrossProxiesTest.overlappingFlipsAreAllRecorded`.
