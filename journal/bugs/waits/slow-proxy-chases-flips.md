# A slow proxy's transactions chased flips, and kept their locks

**Showed.** In the drill `SLOW_LINKS ZONE_AND_PROXY`, clients of the sound proxy stalled for up to 5.7 s, and for 0.9 s after the cluster should have adapted. Three seeds of twenty broke a limit.

**Cause.** After a flip, a commit takes a read point, reclaims its locks, has them sealed and is sent again. Over slow links that took longer than the time to the next flip.
Two transactions kept busy rows for five seconds so. The proxy sends a session away only between transactions, and waited for them.

**Fix.** While a proxy is sending its clients away, a flip of a table refuses its transactions that have locks there. The session is then sent away, and the retry runs on a sound proxy.
Ending every open transaction after a second was rejected, as it would also cost those that hold nobody up.

**Cost.** Those transactions get `40001`, where they used to commit late. So do those of the sessions that must stay. A proxy without a load balancer is as before.

**Test.** `ClusterSimulationTest.transactionsLeaveAProxyThatStaysSlow`. On its ten seeds the longest stall fell from 5,720 to 1,476 ms, and the longest late one from 746 to 34 ms.

Found by: the simulation.
