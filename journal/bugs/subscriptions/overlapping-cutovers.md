# Two cutovers of one source ended each other's sessions

A lead of a model tester of subscriptions.

**Cause.** A cutover ends every session of the source's database. A second one, of another subscription, also took the first one's freeze for a finished cutover's, and would not undo it.

**Fix.** The controller runs one such cutover at a time for each source database, and refuses another with `55006`.

**Cost.** None. Another subscription's comparison can still be ended by a cutover. It has no effect, and can be run again.

**Test.** `SubscriptionCutoverTest.aSecondCutoverOfTheSameSourceIsRefusedMeanwhile`.
