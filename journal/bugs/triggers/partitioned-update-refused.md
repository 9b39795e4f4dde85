# An update of a partitioned table was refused, or slow, beside an insert trigger

From B164's fix. Found by a model tester of the fixes.

**Showed.** Claiming a job with `SET w = current_user` got `0A000`. An update of 400,000 rows that moved none took 16.7 s.

**Cause.** Every update counted as one that may move rows. The writer that picks a locking subquery's rows lacks the session's values.

**Fix.** Only an update that sets a partition key fires. If the writer cannot compute the changes, the locking subquery becomes a step of its own. The large update took 0.3 s.

**Cost.** One more round trip for such a claim.

**Test.** `cases/triggered-writes.txt`.
