# An answered read was run again, with a warning

**Seen.** A developer found `A statement could not run in a batch`, with `0 > -3000`, six times in the log of `BatchedRequestsTest` on a busy machine.

**Cause.** An engine reports a read's time as the difference of two readings of `EagerThreads.workWatch`, and it was below zero. By reading, that watch can step back when a thread's next turn begins before the last is accounted for. `RetryBudget.noteAttempt` then threw, and the read went to the general path. Its answer was right.

**Cure.** The proxy counts such a time as none, which also covers engines of earlier releases. The watch is unchanged.

**Test.** `RetryBudgetTest.anEnginesTimeBelowZeroCountsAsNone`.

**Cost.** None.
