# A table that was verified beside an open `ATTACH` or `DETACH` was not (B317)

**Found by** a model tester of the drift checks. `verify_table` succeeded, the other transaction committed, and nothing was verified.

**Cause.** The command looked at the list of verified tables when it ran. Its commit depended on that list only if it changed it.

**Cure.** The commit always requires the list to be as it was.

**Test.** `VerifiedPartitionsTest.aTableThatIsVerifiedWhileItIsBeingAttachedStaysSo` found nothing verified.

**Cost.** Such a command gets `40001` if a table is verified, or drift is reported, before it commits. A retry succeeds.

**Cost,** found by a model tester of this fix: an `ATTACH` gets `40001` if any other table was verified or released meanwhile, since all share one record.
