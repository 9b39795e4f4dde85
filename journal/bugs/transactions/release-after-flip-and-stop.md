# A lock's release went to a new process at the old address (B246)

**Showed.** After a flip and a planned stop of the new engine's nodes, one holder's disconnection ended the other holders.

**Cause.** The former writer passed the release to its successor's address, and asked all nodes only if that address had left the fleet.

**Fix.** It remembers which process took the locks, and tells every engine node once that one is gone.

**Cost.** None.

**Test.** `UnevenRestartsTest.aLockIsFreedAfterAFlipAndAStopOfItsNewWriter`.

Found by: a model tester of restarts.
