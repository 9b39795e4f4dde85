# A late standby of the source turns a harmless migration into a stop

Found by a model tester of subscriptions. Still open, as one of the [`needless-stops`](needless-stops.md). e0207af34 went on.

**How it showed.** One transaction added and filled a column of an archive, and its commit waited for a synchronous standby. The subscription stopped, though no row differed.

**Cause.** The commit is sent before other sessions see it. So its updates are applied before the new column is checked, and the check then finds their values. No cure was tried.

**Test.** `SubscriptionProofsTest.aMigrationMayWaitForAStandby`, which is expected to fail.
