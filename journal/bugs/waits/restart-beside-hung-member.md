# `restart` stopped the catalog beside a member with a hung disk

Found by: a model tester of faults.

**Showed.** One follower's disk took no writes, and `status` called it up. `restart` replaced the other follower, and nothing committed until the disk woke.

**Cause.** A member counted as sound if it answered and had caught up once. One that was cut off from the leader did too.

**Fix.** Before a member stops, `restart` commits an entry and counts only those that have stored it a second later. `status` and the metrics call a member whose sync lasts that long `stuck`.

**Cost.** 1.2 s for each member that is replaced.

**Test.** `ClusterSimulationTest.aRestartCountsOnlyOnMembersThatStoreEntries`.
