# A dead stream showed no lag

B209, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** With the sender paused or its bytes dropped, the state was `following` and the lag zero.

**Cause.** An answer on another connection counted as being up to date.

**Fix.** That connection now gives the end of the log, which the stream must reach. A stream that stays behind and silent for a minute is opened again.

**Cost.** An idle subscription shows a lag of up to a quarter of a second.

**Test.** `SubscriptionChangesTest` has the lag. Only the first case has the minute's wait.
