# `clock_timestamp()` ran backward in a piece with two writers (B294)

**Found by** a model tester of writers. All 200 of 200 jobs had finished before they started.

**Cause.** The partner runs its steps before the leader's last run, whatever the order of the statements.

**Cure.** A partner that would read the clock refuses, and the transaction goes statement by statement.

**A failed try.** The first cure let it read the clock if no step of the leader's came earlier in the same piece. A model tester then showed that 80% of a row's holders had a time from before the last holder's last statement: the partner runs its steps of the whole batch first.

**Test.** `PieceCommitsTest.itsClockRunsForwardOverTwoWriters` gave 8 of 12 in order, and `theHoldersOfARowAtItsPartnerReadTheClockInTurn` 4 overlaps in 12.

**Cost.** Such a transaction is no longer a piece while its tables have two writers. Tables of one engine that are written together soon get one.
