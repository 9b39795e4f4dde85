# A cutover gave up on another database's writer after 4.5 seconds

Found by a model tester of the fixes. The manual says 8 seconds, and fd38b102 kept to that.

**Cause.** The new limit on silence also set `lock_timeout`, after the snapshot had set its own.

**Fix.** The snapshot sets its own last.

**Test.** `SubscriptionCutoverTest.aJobInAnotherDatabaseDoesNotProlongThePause` now has a lower bound, which failed before.
