# A subscription on a slot that another had left applied transactions twice

Found by a model tester of subscriptions.

**How it showed.** After `SET (slot_name = NONE)`, a drop, and a new subscription with `create_slot = false, copy_data = false`, a table without a key held its last rows twice.

**Cause.** The source hears of a commit here only afterwards, so its slot can be behind. The drop deleted the only record of the true position.

**Fix.** The drop keeps the position and the source's history in a catalog record, by server and slot. A new subscription without copies starts from that. Advancing the slot was rejected: the source may be gone at the drop, and can forget the advance when it restarts.

**Cost.** One small record for each slot that is given up, until a subscription drops that slot. The table of progress has one more number, which earlier releases ignore. A position that an earlier release wrote last, or dropped, is not passed on.

**Test.** `SubscriptionGapsTest.aSlotThatWasGivenUpGoesOnAfterTheLastAppliedCommit`, which failed before.
