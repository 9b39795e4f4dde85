# `clock_timestamp()` ran backward in a piece with two writers (B294)

**Found by** a model tester of writers. All 200 of 200 jobs had finished before they started.

**Cause.** The partner runs its steps before the leader's last run, whatever the order of the statements.

**Cure.** A partner that would read the clock after a step or a lock of the leader's refuses, and the transaction goes statement by statement.

**Test.** `PieceCommitsTest.itsClockRunsForwardOverTwoWriters` gave 8 of 12 in order.

**Cost.** Such a transaction is no longer a piece while its tables have two writers. Tables of one engine that are written together soon get one.
