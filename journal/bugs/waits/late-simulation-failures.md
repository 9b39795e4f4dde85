# Two simulated scenarios failed

Found by CI.

## `lock-through-waves` gave "no end"

**Cause.** The scenario slows both nodes of engine A alike, and waits for a table to leave the one that stands aside. The leader compared each with all its callers, and marked one as limping.
The other then [kept the table](../transactions/stop-beside-a-limp.md) for good. Both rules are older than the commits that were suspected. No bisection was run.

**Fix.** A slow or lossy link makes a new verdict only if a peer of the same role has a quicker one. A peer that has just changed its way to the leader reports no delay at all, so `RecentDelays` keeps its last.

**Failed try.** Keeping each peer's longest delay for a second also put off a right verdict, which an existing test showed.

**Cost.** While all nodes of a role are slow, none is shown as limping.

**Test.** The scenario, unchanged, passes on 40 seeds. `LimpingNodesTest.noNodeLimpsWhileAllItsPeersAreAsSlow` has the rule.

## `limping-zone` stalled clients for 253 ms after eight seconds

| Cause | Fix |
| --- | --- |
| A stuttering proxy never sent its clients away. It timed its trips to the catalog, but began each just as it went on, so they were quick. | It also goes by its own stalls. This alone made the failing drill pass. |
| In a lossy zone the leader must first make way, so the proxy's three seconds of watching ended too late in 5 seeds of 12. | It watches for 1.5 s. |
| A lossy leader had blamed a sound node. The next overruled that, and then adopted it again from a late heartbeat. Both nodes of A limped, and the lossy one kept its tables. | A leader that has judged a role adopts no more verdicts on it. |
| The simulation was wrong too. A client that had gone to the sound proxy, and its new session, still stopped with the old proxy's process. Its balancer also took a limping proxy that had dropped out of the fleet for sound, unlike `/accepting`. | Both follow the real system. Seeds, faults and limits are the same. **No second reader has checked this change.** With it, the drill passes without the first fix too. |

**Cost.** A load balancer must notice a limp within 1.5 s, where it had three. The one that `deploy` configures takes half a second.

Both kinds of stutter now pass on 12 seeds.

**Open for lossy links,** where 6 seeds of 25 still have a late stall, of 0.2 to 2.8 s. No wait passed 4.4 s. The leader, the verdict and the proxy's own watch each need four slow samples, one after the other, and losses are random.
With five members, the leader can also make way for another of its own zone, and then rests. In that seed a proxy ended the session of the last check, which the drill does not expect. That part is [fixed](heir-in-a-lossy-zone.md).

The first seed passed alone, and failed after other drills in the same JVM. So the expected failure plays up to 40 seeds, and another test checks the first seed's promises and longest stall.
