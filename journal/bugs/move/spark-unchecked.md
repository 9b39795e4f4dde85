# A verified table's answer from the Spark cluster was not compared

Found by the review that made the list of known bugs, in the manual.

**Cause.** The comparison ran on an engine node, and the client's run then went to the cluster.

**Fix.** Engine B's half of the comparison goes where the client's run would. It costs a second job. A batch node of the release before does not fix the draws, so during an upgrade a volatile statement there can be taken for drift.

**Test.** `SparkClusterTest.aVerifiedTableIsComparedOnTheClusterItself`, which failed before. It counts the jobs, and plants no drift.

**Not changed.** Other tables' jobs still get eight witness rounds and no samples. A sample would have engine A scan a billion rows.
