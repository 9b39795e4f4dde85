# Limping nodes

On many machines, one engine node with 20% packet loss and 100 ms of delay made updates of a hot row wait 10.5 to 12.3 s. It kept
answering heartbeats and probes within their second, so it kept its tables.

| Option | Verdict |
| --- | --- |
| Shorter time-outs | One collector pause would then move writers, and with them locks. A lossy node would leave and rejoin every few seconds. |
| Each proxy judges by its own requests | Proxies would disagree on a table's writer, and two writers reject each other's commits. A statement's time also says more about the statement than about the node. |
| Nodes time their heartbeats, and the leader compares them | Chosen. One verdict, in the fleet that everyone already follows, and no new messages while all is well. |

Three things look like a limp and must not move work:

- **A slow leader or relay** makes all its callers slow. So a node is compared with the others that call the same one.
- **A busy node** reads its answers late. Taking its work away would overload the next, so a node whose heartbeat was slow also calls
  itself, and a slow answer there excuses it. A process that is stopped again and again would be excused too, so the lateness of the
  heartbeat's timer is reported apart.
- **One pause** delays one heartbeat, and four of sixteen are needed.

A fault on a link that heartbeats do not use, such as between one proxy and one engine node, is not seen. There the proxy's own
one-second rule applies.

In the simulation's drills (three seeds each) the longest wait was 0.9 s with 100 ms of delay on an engine node, 3.3 s with 20% loss
there, and 1.0 and 1.9 s with the same on the leader. Eight seconds after the fault no wait was over 32 ms. On real processes that
were stopped for 270 ms in every 300, work had moved after three seconds.

## Split votes

The new drills also showed a frozen leader costing 2.0 s with five members. All four followers missed the same heartbeat, stood in the
same tick and split the vote. They now stand in turn. Each split vote takes a term, which may be why a run on 1,000 machines went
through five more terms than its one killed leader explained. That run's logs are gone, so this is not proven.

## Load

The call to itself passed two of a node's six network threads, came too late for the first verdict, and said nothing of a busy leader. So
under load, engines limped. Each heartbeat now queues a task on every thread, and reports the longest wait, or the collector's pauses if
those were longer. The leader compares a slow heartbeat with that figure at both of its ends.

A thread for heartbeats alone was the other design. It would also hide a node whose statements' threads are stuck.

## Short stops and rare losses

Two faults were never marked. A node stopped for 90 ms in every 100 starts each heartbeat almost on time, because the heartbeats fall into step with
the stops. A link that loses one packet in twenty delays too few of sixteen heartbeats.

| Option | Verdict |
| --- | --- |
| Add up how late the client's 50 ms tick is, less the longest delay | Chosen for stops. It needs no new thread or message. |
| Excuse the process's own processor time from that sum | Wrong. With fifteen nodes on one core, a busy proxy was marked. |
| Excuse the time that the ticking thread waited for a processor, from `/proc/thread-self/schedstat` | Chosen. A node starved by a neighbour is left to the older rule. |
| TCP's own count of retransmissions | Not built. By reading, it includes the probes sent to a receiver that is only busy, and Netty does not expose the count that would correct for those. |
| Count heartbeats of 190 ms or more among the last 64, less those that queues or other nodes explain | Chosen for losses. At first it compared a node only with the leader's other callers, and marked one of two engine nodes that were equally slow. The scenario "lock through waves" caught that. |

On real processes at a light load, one run each:

| Fault | Before | After |
| --- | --- | --- |
| The leader stopped 90 ms in 100 | Never replaced | Replaced after 0.8 s |
| The leader stopped 400 ms in 500 | Clients slow for 2.9 s | For 2.2 s. It judges itself, and each step waits for its next 100 ms. The followers could depose it sooner; that is not built. |
| An engine node stopped 400 ms in 500 | Clients slow for 2.4 s | Marked after 0.9 s |
| An engine node loses 5% of its packets | Clients slow for all of 10 s | Marked after 3.7 s, but by the older rule, so this run shows no gain |

## Two processes of one node

Verdicts were kept by name, and dropped when another process reported under that name, as after a restart. But an old proxy can linger beside its successor.
Each then cleared the other's verdict at every tick, so the calm spell was lost, and a slow proxy sent its clients away again at each new verdict.

One verdict for both would have been simpler. But a cold successor would then move the sound old process's work away, and the reverse. So each process is judged alone.
The fleet still lists a node by name unless it has a namesake, so that two builds agree on the writers during an upgrade.
