# A catalog of one member started empty (B219)

**Showed.** With a second node waiting to be added, the only member started from an empty directory and answered as a new cluster.

**Cause.** It learnt its group from any node that answered. The waiting node named it as the whole group, so it elected itself.

**Fix.** Only a member can teach the group. If all the others name this node as the whole group, it stops.

A follower that was removed from a group of two, and left running against the runbook, still takes itself for a member. Asking for a forced recovery whenever half of an even group has new disks was tried and undone: a group of one could no longer grow.

**Cost.** None.

**Test.** `ForeignDisksTest.aLoneMemberIsNotTaughtItsGroupByANodeThatWaitsToBeAdded`.

Found by: a model tester of the catalog and storage.
