# An engine node's bad disk hung or failed each query that spilled

Found by: a model tester of the cluster's faults.

**Showed.** With one node's file system frozen, queries got neither answer nor refusal in 40 s. With it failed, they got `53100` at every try, beside a sound peer.

**Cause.** A thread in a call of the file system passed for one that computes. Every error was taken for a full disk, and nothing moved the node's tables.

**Fix.** `ScratchDisk` watches those calls. After four seconds, the node's answer to a probe tells the proxy to give the request up. An error other than a full disk gives `40001`.
Either way the node lists itself as unreachable, which a leader of the last release also takes for a limp, until its disk takes a write again.

**Failed try.** Making the calls on other threads let a query stop waiting by itself. It made a spilled join or `IN` four to five times slower. With the watch, four kinds of spilling query take about as long as before.

**Cost.** A disk that stands still for four seconds makes a long query start again. A proxy of the last release gives a stuck request up only at its deadline, and not if it is long work.

**In a proxy** nobody else can give a statement up, so there the calls do run on other threads. Only queries that the proxy runs itself, as on the system catalogs, pay for it.

A Parquet upload goes the same way (`UploadTest`), at the cost of a change of threads for each message. That was not timed.

**Not covered.** A statement that spills in real Spark still waits for its disk.

**Test.** `ScratchDiskTest` and `LimpingNodeTest.anEngineNodeThatCannotSpillLosesItsTables`. In the tester's script, each fault now cost one `40001`, after 4.5 s at most.
