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

## A zone that is half lost

**It loses only its links to the other members.** Its clients waited for as long as the fault lasted, which was 3.1 s in the drill, and the others for up to 2.1 s. The only relays were the members,
so nothing in the zone could reach the new leader, although it reached every other node.

| Step | Longest stall |
| --- | --- |
| Engine nodes relay for a node that hears from no majority | 1.8 s, in three seeds. A node often chose one that still followed the deposed leader, and then waited 0.4 s for it. |
| A relay says that it is out of touch as soon as a heartbeat fails, and a node that only borrows it leaves at once | 1.2 s, in six seeds |

**It is slow, and so is its proxy.** The other zones' clients still waited 0.8 to 1.8 s after the cluster had adapted. Each such wait lay beside a transaction of the slow proxy.

| Option | Verdict |
| --- | --- |
| Move the session, and forward its bytes | Not built. Each of the client's round trips would still cross the slow links while it holds locks. |
| A limping proxy refuses writes | Not built. A verdict can last five minutes, and a pooled connection would not leave by itself. |
| It ends its sessions between transactions, if a load balancer can place them elsewhere | Chosen. The longest wait after adapting was 47 ms, in six seeds. Before adapting it was up to 4.6 s. |

That drill had no load balancer, so its clients could only come back to the same proxy. It now has one. Its limits are unchanged.

## Reading within a zone

Any node can read any table at a confirmed position, so freshness is never at stake. The cost is in caches: reading every table in every zone would hold each three times, and
a node that is not the writer must first fetch the newest commits. It would not shorten a read either, since the read point crosses zones meanwhile. So only what is copied anyway
stays within a zone: files, hot tables and relays. The saving in traffic was not measured.

## On real links

Fifteen processes in three zones, with packet filters between them. Readers on every proxy compared each answer with the writes acknowledged before it.
With the leader's zone cut from the other two members, both ways or one, the longest wait was 1.1 to 1.5 s on each proxy, and no read was stale.
Four kinds of overload, with waits of up to 5 s on one proxy alone, ended no session.

At first a slow proxy also ended sessions that listened for notifications or had a cursor `WITH HOLD`. A new session would miss the notifications
sent in between, and cannot get the cursor's rows back, so these now stay.

With one packet in five lost to the leader's zone, the other proxies' longest wait was 1.2 s in the first eight seconds, and 0.1 s in the next eight.
That run followed a restart, and the slow proxy's old process still had a session. The leader files a limp under the node's name, and drops it when
another process reports under that name. So it gave its verdict anew twenty times a second, with no calm spell. That is still so.
