# The simulation ran out of memory

Found by CI.

**Showed.** Its two longest series, of 100 and 60 seeds, filled their heap of 1 GB. One JVM still held 35 simulated clusters.

**Cause.** In a heap dump, each hung on the JVM's one `MemoryAccount`, which since 818df8f6 lists charges by session. A run ends with a release still on its way, and a killed node releases nothing.
The charge of such a lock led to its request, that one's thread and so the whole cluster.

It is no leak in a real node, whose account ends with it. In ten runs that went on for two more seconds, no charge was left.

**Fix.** A simulated cluster closes the charges at its end. And a charge that holds nothing is no longer listed.

**A second cause** is inside the JVM, as a dump shows no path from any field. It kept 15 of the first 23 clusters, mostly those in which classes were loaded, so probably it keeps state for the threads on which the agent ran.
That remains, and takes about 450 MB in either series.

**Failed try.** With `-XX:-DoJVMTIVirtualThreadTransitions` it kept 7. But the first five seeds of `PaymentSeeds` then left the JVM idle for good, three times in three.

**Test.** Both series run in one JVM again. `WorkMemoryTest.anEmptyChargeDoesNotKeepItsStatementAlive` has the second part.
