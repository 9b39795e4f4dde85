# A job in another database prolonged a cutover's pause without limit

Found by a model tester of the operator's tools.

**Showed.** Neither side took writes for 90 s, until the job was ended.

**Cause.** A new slot waits for every writing transaction on its server.

**Fix.** In the pause it waits 8 s for one, and 9 s for all, since a model tester of this fix chained five jobs. Then the cutover fails with `55P03`, and the source is writable again.

**Test.** `SubscriptionCutoverTest.aJobInAnotherDatabaseDoesNotProlongThePause`.
