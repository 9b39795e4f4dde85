# Losing a zone

Files were already kept in three zones, but nothing had ever lost a zone on purpose. The simulation's drills now strike the leader's whole zone, and bring it back at once.
They found two faults.

**The silence was waited out twice.** With the zone frozen, clients stalled for 2.3 s: one second for the election, and 1.3 more before the new leader dropped the zone's other
nodes. Real processes at a light load showed only 1.1 to 1.6 s, since there each statement needed one frozen node at most.

| Option | Verdict |
| --- | --- |
| A new leader drops any node that has not found it within 0.2 s | Not built. After a planned hand-over, one collector's pause would cost a node its locks. |
| It does so only for a zone of three or more nodes, with a catalog member, of which none has called while most of the fleet has | Chosen. The stall fell to 1.3 or 1.4 s, over five seeds. |
| A shorter time-out for elections | Not tried. It is the only way below one second, and would make every long pause a failover. |

**A leader in a lossy zone blamed the healthy nodes.** From there the rest of the fleet looks slow. The next leader inherited those verdicts, and since only half of a role may limp,
it could not mark the lossy nodes for ten seconds. Eight seconds after the fault, clients still waited up to 2.4 s, in two seeds of five.
Counting the leader's own delay to a majority left one such seed in twelve, with five members, of which two were in the zone. So inherited verdicts now also give way to the new leader's own.

**One wait is not explained.** In one run, a returning proxy's first write waited 267 ms while its table moved to a returning engine node, and was then sent again. After unrelated changes the seed
went another way, and forty more had no wait over 128 ms at the return.

**Two drills still fail.** They were left out at first, and are now expected failures. Both stay far within the promised ten seconds, and neither cause was traced.

| Drill | Longest stall | Limit |
| --- | --- | --- |
| The zone loses only its links to the other members | 3.1 s for its own clients, and 2.1 s for the others | 1.5 s |
| The zone is slow or lossy, and so is its proxy | 0.8 to 1.8 s for the other zones' clients, eight seconds after the fault began. Probably they wait for locks that the slow proxy's clients hold. | 0.2 s |

## Reading within a zone

Any node can read any table at a confirmed position, so freshness is never at stake. The cost is in caches: reading every table in every zone would hold each three times, and
a node that is not the writer must first fetch the newest commits. It would not shorten a read either, since the read point crosses zones meanwhile. So only what is copied anyway
stays within a zone: files, hot tables and relays. The saving in traffic was not measured.
