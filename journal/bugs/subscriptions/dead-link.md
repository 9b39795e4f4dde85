# A link that fell silent inside a message hung the subscription

Found by a model tester of subscriptions.

**How it showed.** It showed `following` or `copying`, with no error, 200 seconds after the cut.

**Cause.** Only one of its connections had a time limit, and the driver blocks once part of a message has come.

**Fix.** After 20 seconds without a byte, a new connection asks the source whether that session is at work. A plain limit would end the honest waits for a lock or a slot.

**Cost.** One short connection every five seconds during such a wait.

**Test.** `SubscriptionChangesTest`.
