# A frozen proxy or a large delete stalled a subscription

B211, found by a model tester of subscriptions.

**How it showed.** No change arrived while one proxy was frozen. A large delete started over without end.

**Cause.** Connections to proxies had no limit. The source heard nothing while a change was written.

**Fix.** A connection is cut a few seconds after its proxy leaves the fleet. A thread of its own keeps the source informed.

**Cost.** One more thread for each stream and connection.

**Test.** `SubscriptionFrozenProxyTest` and `SubscriptionChangesTest`.
