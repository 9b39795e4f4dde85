# Waits and lost locks that were seen once (B120; open)

**Showed.** On bb3bc28b, waits of 11 to 13 s behind a cut-off proxy, in a restart with two proxies, and beside a long job. A cold cluster with few cores lost locks.

**The waits.** All of a request's waits now [share one clock](bug-many-short-waits.md). With a proxy muted for 13 s, cut off, and frozen (promise check, seed 2101), the longest was 9.6 s.
The restart and the long job were not repeated.

**The lost locks** came again with 13 nodes on two cores, at 1,000 statements a second, which was far more than they could serve. Proxies were silent for over 1.3 s, 20 times in three minutes.
An engine frees the locks of a proxy that is silent for a second, and their transactions get `40001`. No write was lost.

**An attempt that failed.** Threads of low priority might have held up the JVM's safepoints. But in a second such run, with seven silences, no safepoint of a proxy took over 0.3 s. A lack of processor time is the likely cause.
A longer patience would lengthen every wait behind a dead proxy, and was not tried.

**Test.** None. No run makes these certain.
