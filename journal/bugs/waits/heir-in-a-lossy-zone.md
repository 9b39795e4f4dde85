# A lossy leader made way for its own zone

Found by a model developer, in the simulation.

**Showed.** With five members, two of them in a zone that lost packets, clients stalled for 3.7 s long after the fault began. That was seeds 11 and 33 of the drill.

**Cause.** The leader's neighbour heard first that it had made way, and won. It made way in turn, the first won again, and both then rested for 30 s.

**Fix.** A follower that has lately been slow to reach a majority stands half a second later, if the quick ones are a majority by themselves. With three members nothing changes.

**Cost.** If a quick follower fails with the leader, and only the slow one has the newest log, the election takes half a second more.

**Test.** `ElectionsTest.aFollowerWithSlowLinksStandsLast`. Both seeds now pass.

## `limping-zone` stays open

Of seeds 0 to 39, eight passed a bound before, and six do now: five stall late, for 0.2 to 1.6 s, and two wait 5.0 and 6.0 s at first. None breaks a promise. Seed 0 passes.
The leader takes 1.3 to 3.7 s to make way, the next takes about 2 s to judge the proxy, and the proxy then watches itself for 1.5 s or more.

| Failed try | Seeds that failed |
| --- | --- |
| A node keeps a way's record of losses through a short detour | 8, against 6 without it |
| The proxy needs two slow trips in place of four | 6, as without it |

Fewer samples before the leader makes way were not tried, since a busy machine could then depose it.
The expected failure now accepts only a stall. A broken promise or a crash in any seed that it plays fails the build.
