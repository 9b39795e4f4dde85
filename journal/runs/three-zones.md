# The peak day in three zones

## The questions, written before the machines were borrowed

One machine of 32 cores holds the peak day at about 25,000 statements/s, with the generator beside it and no network. It cannot say:

1. What rate the peak day holds for each core when every hop crosses a real network, and whether packets or processors set it. That predicts the next size.
2. Whether payments in one piece, and the transfers that are still sent statement by statement, keep up at a real round trip.
3. Whether a zone's loss and a restart of every node work between machines. Both have run only on loopback, where a port refuses at once and sessions pass over a Unix socket.

The smallest cluster that can answer them has one proxy machine and one engine machine of 8 cores in each of three zones, and one of 4 cores for a catalog member and a blob node.
That is 60 cores, and 12 more make the load.

## The first run: 60 cores, a2df861d

It had 40,000 tables with a tenth of the rows, 9,000 connections and TLS. These are single runs. The machines' traffic passes through a tunnel with one thread on each, and their hosts withheld up to 28% of the time.
An idle round trip took 2 to 3 ms. Three generators of 4 cores were full at 9,000 to 11,000 statements/s each, a third of it in checking dashboards, so four of 8 cores replaced them.

| Statements/s | Reads, p50 / p99 ms | Writes | Payments | A proxy's round trip | Its tunnel's thread | Its own cores |
| --- | --- | --- | --- | --- | --- | --- |
| 15,000 | 17 / 57 | 27 / 75 | 31 / 74 | 6 | 60% | 2.4 |
| 25,000 | 26 / 64 | 53 / 199 | 92 / 163 | | | |
| 35,000 | 36 / 85 | 66 / 6,857 | 113 / 183 | 9 | 70% | 4.0 |
| 45,000 | 53 / 138 | 90 / never served | 145 / 310 | 10 | 79% | 4.7 |

Each cell is the worst generator's. The first row is from the small generators. No answer was wrong and no write lost, also at 65,000/s.

1. **Packets set the round trip.** For each request of a client, a proxy had about 3.6 packets with that client, 2.3 with engine nodes and 1.5 with the catalog. The last are at a fixed pace.
   Of the client's, 1.4 are bare acknowledgements, which a connection that rests for half a second cannot avoid. Merging the loops' messages to an engine node could save about 15% of all, so it was not built.
2. **The busiest row sets the rate.** Most of its time went to [pieces with two writers](../decisions/busier-writer-leads.md), which we had not expected.

Then, in one run of 520 s at 15,000/s:

| Step | What clients saw |
| --- | --- |
| `restart`, a zone at a time, 75 to 110 s each | No statement failed. But the worst wait was 3 to 16 s in each zone, and sessions failed to move in time 7,144 times. |
| The move of 40,004 tables, 51 s | The worst wait was 0.9 s. |
| The leader's zone was cut off, lost its power, and started again after 42 s | A new leader after 1.1 s, and the median was back under 0.3 s after 4 s. The two proxies that were left ran at 85%, so the busiest table's writes waited for 8 to 36 s or were never served, until the zone was back. |

Of 8.0 million answers none was wrong, and the audit found every write. The long waits that were traced had two causes. A new engine node took tables that it had not loaded, and its pool had a queue of over a second.
And whatever slowed a proxy lengthened its clients' turns on the busiest row, which was nearly full anyway.

The generators did not end by themselves. Forty-seven statements waited for answers from the dead proxy, as there was no load balancer to cut their connections. We closed those by hand. The tools now ask for TCP keepalive.

## The questions for a second run

4. With twice the proxies and engine nodes, does the rate double? We predict 30,000/s at the waits of the first row, and 60,000/s before the busiest row fills.
5. Do the paced restart and the new rule for pieces remove the long waits between machines?

That takes 120 cores, with catalog members on machines of their own, and 40 for the load.

## The second run: 120 cores

It ran 6e9b3173 with the three changes to payments that followed it.
Each zone had two proxies and two machines with a node of each engine, all of 8 cores. It also had a catalog member and a blob node, on machines of 4 cores.
Ledgerline had 40,000 tables with a tenth of the rows. Its 9,000 clients connected straight to the proxies. Cells are p50 / p99 in ms, at the slowest of five generators.

| Statements/s | Short reads | Short writes | Payments |
| --- | --- | --- | --- |
| 30,000 | 25 / 55 | 40 / 108 | 45 / 74 |
| 45,000 | 31 / 75 | 49 / 292 | 46 / 82 |
| 60,000 | 42 / 100 | 55 / 2,419 | 59 / 102 |
| 75,000 | 68 / 342 | The busiest row fell behind | 78 / 134 |

Those runs had no long jobs. The next ones did, at 30,000 statements/s:

| Meanwhile | p99 of reads / writes, ms | Longest wait | Errors |
| --- | --- | --- | --- |
| Every table moved, in 85 s | 108 / 232 | 2.5 s | None |
| Every node was restarted, a zone at a time | 195 / 395 for the worst zone | 2.8 s | None |
| The leader's zone was cut off and lost its power | Over 1,000 for six seconds | 6 s, and 28 s for that zone's clients | Their connections ended. One other transaction got `40001`. |

**The rate doubled, as predicted.** Reads had a p99 of 55 ms at 30,000/s, and the busiest row filled between 60,000 and 75,000/s, against 25,000 to 35,000 before. Both the machines and the code
had changed, so this does not show what each gained. At 90,000/s about 83,000 were served, and a generator's machine was 90% busy. The catalog's leader never used over 1.3 cores.

| Found | How | What was done |
| --- | --- | --- |
| A read took 11 to 21 ms in its proxy, against 8 in the first run | Its trace had the catalog and the engine in sequence. Busy loops had stopped reading early, which had helped on one machine. | They read early again when the catalog is 0.3 ms or more away. It then took 8.4 ms. The table of rates and the restart are from before that. |
| A restart still held statements for up to 2.8 s | Nearly all slow traces waited for a new engine node's pool. Sessions failed to move in time 464 times. | See [replacing nodes](../decisions/replacing-nodes.md). |
| The move's first 20 s moved 48 tables | By reading | Nothing: [it is the warm-up](climbing-to-50000.md#a-moves-slow-start). |

In the zone's loss there was a new leader after 1.1 s. The median was 0.7 s for two seconds and then under 0.12 s. Payments waited for 2.9 s, and for 1.8 s again when the zone came back.
Statements that had been sent to the lost proxies waited up to 28 s for TCP to give up, and the generators cannot tell those from the others. The next run should have HAProxy on each generator's machine.

## The next size

At 250,000/s the busiest row gets about 45 transfers a second that go statement by statement, or 30 with all the rows. Each holds it for about five trips with its client's, so the round trip must stay near 4 ms.
On these machines that means at most 7,000 statements/s for each proxy: 36 proxies, about 15 engine machines and 24 generators, or 640 cores. The write p99 is then still likely to be that row's queue.

## The questions for a third run

6. With three times the proxies, does the rate follow? We predict 90,000/s at a read p99 of about 55 ms, and the busiest row full at about 120,000/s.
7. What else gives way at that size, with all the rows and a load balancer: the hottest table's writer, the log, or packets that no longer share a frame?

That takes 18 proxies, 9 engine machines and 3 catalog members of 8 cores, and 6 blob machines of 4: 264 cores, and 96 for the load.

## The third run: 264 cores

It ran fd38b102 with all the rows, and HAProxy on each of 12 generators' machines. These figures are of all generators together.

| Statements/s | Reads, p50 / p99 ms | Writes | Payments | Meanwhile |
| --- | --- | --- | --- | --- |
| 60,000 | 19 / 73 | 43 / 111 | 46 / 96 | |
| 60,000 | 28 / 85 | 71 / 200 | 85 / 154 | The worst 10 s of a move of 76 s |
| 90,000 | 34 / 3,966 | 71 / 5,654 | 90 / 173 | The busiest row was full |

**The prediction was wrong by a third.** The busiest row filled at 90,000/s, and its waiters then took all the connections of the generator that owns its table. The others' reads still had a p99 of 100 to 130 ms.
No machine was over 80% busy, and the leader used 1.7 cores. But a proxy's round trip to it was 7 to 10 ms by TCP's own measure, and a commit took 30 ms.
[Bunched batches](../decisions/even-batches.md) added to both.

The leader's zone was then cut off and lost its power. Most statements waited at most 1.5 s, and the longest 5.5 s. Its return caused no second stall.
When all three catalog members lost their power, statements waited for 13 s, of which the members took 11 to start. No answer was wrong and no write was lost.

## The questions for a fourth run

8. With even batches, and with the writes that wait for a busy row going together, how far does the rate go? The simulation says 1.8 times as far, so we predict 120,000/s held and the row full near 150,000/s.
9. Does it last for 30 minutes, through a move, a lost zone and an upgrade of every node?

That takes 27 proxies and 15 engine machines: 384 cores, and 144 for the load.

## The fourth run: 384 cores

[The manual](../../docs/scaling.md#the-peak-day-in-three-zones) has its figures. **The prediction held: 120,000/s was served, and the busiest row filled at 140,000/s.** The generator that owns its table was 48 ms late by then, so it was near its own limit too.
We did not grow further, since neither the row nor the leader gains from more machines.

| Found | How | What was done |
| --- | --- | --- |
| At first 120,000/s collapsed | Replication took 135 ms in the traces, with 78,000 TCP segments/s leaving the leader | [Batches slow down with the leader](../decisions/even-batches.md) |
| The first leader's machine was the slowest of the three | At 100,000/s a read spent 13 ms on its way to the leader and back, and the p99s were 145 and 616 ms. With another leader they were 47 and 118, on a slightly later build. | Nothing. A leader makes way only when it is far slower. |
| A second stall of 6.4 s, 35 s after the zone was lost | The move was in its largest waves, on two thirds of the machines. The few traces waited at engine nodes of both engines. | Not traced further |
| Moving back stalls for up to 5.8 s | It came soon after the upgrade, so engine A's nodes were new and had served nothing | Nothing |
| An upgrade still has waits of up to 3.4 s | None was among the traces, which sampled one statement in 200. Loading ahead did not remove them. | Nothing |

The 30 minutes began on a build with the slower batches, and the upgrade brought 5e646b086. The table of rates is all from that commit. For the smaller sizes we took machines away from the same cluster.
At a read p99 of about 55 ms, each core served 310 statements/s on both 96 and 384 cores. That flatters the large one, since half of the small one is catalog and blob machines. Without those it is 57%.

**The blob outage was our mistake.** Their disks of 8 GB were filling, so we cut the retention to three minutes and moved each node's directory to a larger disk. The copies took longer than the gaps that we had left between zones,
and all six were down together. The engines' caches carried the traffic.

## The floor

A transfer that goes statement by statement holds the busiest row for at least 3.5 or 5.5 round trips, and [now takes 4.5 or 6.8](../decisions/turns-together.md). So a perfect lock would move the limit from 140,000/s to about 175,000/s on this network.
For 250,000/s the round trip must be about half of what it was here. Real zones are nearer than that, but we had no such machines.
