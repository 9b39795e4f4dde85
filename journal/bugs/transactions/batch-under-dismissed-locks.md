# A batch ran under locks that its partner had been told to free

Suspected by a model tester of transactions in one piece, from reading.

**Showed.** Only in the simulation, with a late thread for one message. A piece gave up its wait for a row at its partner, and the lock was granted all the same. The next batch took over that loan, and the partner then freed its locks before the commit. No write was lost in those runs, but a row that the batch only read would have had no guard.

**Cause.** The lane used every granted loan, also one whose waiters had all left and dismissed the partner.

**Fix.** Such a loan is ended. A spare loan now also dismisses its partner, which kept those locks until it took the leader for silent.

**Cost.** None.

**Test.** `ClusterSimulationTest.aLateDismissalOfAPartnerFreesNoLaterLocks`.
