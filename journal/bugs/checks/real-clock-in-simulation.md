# A seed did not replay exactly in a new JVM

Found by CI.

**Showed.** Seed 99 alone gave one of four fingerprints, and the usual one in about six runs of ten.

**Cause.** `FileStore` timed its requests by a reference to `System::nanoTime`, which the simulation does not replace. In a cold JVM the store passed for slow, and files were opened ahead. Traces of 20 runs first differed there.

**Fix.** It calls the clock, and so gets the simulated one. A model reviewer saw that engines pass in such a reference too. Simulated engines now get a stopwatch that stands still, so they never open files ahead.

**Test.** `ClusterSimulationTest.promisesHoldUnderFaultsAndASeedReplaysExactly`.
