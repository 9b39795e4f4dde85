# A cutover whose proxy died early made the source read-only later

Found by a model tester of subscriptions.

**How it showed.** The proxy was killed 0.1 seconds into the command. The source was frozen when its long transaction ended.

**Cause.** A command had no lease until its proxy's first word, half a second in.

**Fix.** The proxy says that it waits as it sends the command, and the controller remembers a word that comes first.

**Test.** `SubscriptionCutoverTest`.
