# A reader was told of a lost lock with no failure

**Showed.** Under `turntable faults --faults replace:all`, a query got `40001` and "After a failure, another transaction was let into a relation", while no node was stopping. In the record that was studied, a schema change had committed 9 ms before.

**Cause.** A reader waited for a view or a sequence, which the holder dropped and made anew. It got the old one's lock, counted that relation as read, and planned again.
At the next schema change anywhere, the missing relation passed for one that had been dropped under its lock. The workload replaces a view so. The record does not name the statement, so the link is inferred.

**Fix.** A relation that is gone once its lock is granted does not count as read.

**Cost.** One more read point for each reader's lock that is asked of a writer, or that follows an exclusive commit.

**Test.** The three cases of `relation-locks.txt` with "made anew". All failed before.

Found by: a developer's fault run.
