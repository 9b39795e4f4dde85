# A seed did not replay exactly in a new JVM

Found by CI.

**Showed.** Seed 99 alone gave one of four fingerprints, and the usual one in about six runs of ten.

**Cause.** `FileStore` timed its requests by a reference to `System::nanoTime`, which the simulation does not replace. In a cold JVM the store passed for slow, and files were opened ahead. Traces of 20 runs first differed there.

**Fix.** The agent now redirects method references as it does calls, in static fields too, and knows `InstantSource.system()`. It also rewrites the JDBC driver, which reads the clock.
So the product needs no care, and simulated engines time their store again and can open files ahead.

**Failed tries.** A lambda in `FileStore` left five other references. A stopwatch that stood still kept simulated engines from ever opening files ahead.

**Tests.** `ClusterSimulationTest.everyWayToReadAClockGivesSimulatedTime`, which fails with the former agent, and `promisesHoldUnderFaultsAndASeedReplaysExactly`.

**Checked.** Seeds 1000 to 1007 ended in the same fingerprint on a core of their own, and in three JVMs that shared one core and used another compiler. So did seed 1007 alone.
Three drills gave the same fingerprints alone as after others in one JVM.
