# `up` killed a serving cluster that had a member yet to be added

Found by: a model tester of the operator's tools.

**Cause.** `up` waited three minutes for every catalog node that it had started, and then stopped them all. A new member is not ready before `catalog add`.

**Fix.** Once the catalog has a leader, `up` does not wait for a node that runs without a seat.

**Test.** `UnevenRestartsTest.upDoesNotWaitForAMemberThatIsYetToBeAdded`.
