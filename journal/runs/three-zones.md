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

It ran 6e9b3173 with the three changes to payments that followed it. The manual has [its figures](figures-of-a4f7e0ac.md#the-peak-day-in-three-zones).

**The rate doubled, as predicted.** Reads had a p99 of 55 ms at 30,000/s, and the busiest row filled between 60,000 and 75,000/s, against 25,000 to 35,000 before. Both the machines and the code
had changed, so this does not show what each gained. At 90,000/s about 83,000 were served, and a generator's machine was 90% busy. The catalog's leader never used over 1.3 cores.

| Found | How | What was done |
| --- | --- | --- |
| A read took 11 to 21 ms in its proxy, against 8 in the first run | Its trace had the catalog and the engine in sequence. Busy loops had stopped reading early, which had helped on one machine. | They read early again when the catalog is 0.3 ms or more away. It then took 8.4 ms. The table of rates and the restart are from before that. |
| A restart still held statements for up to 2.8 s | Nearly all slow traces waited for a new engine node's pool. Sessions failed to move in time 464 times. | See [replacing nodes](../decisions/replacing-nodes.md). |
| The move's first 20 s moved 48 tables | | Not traced |

In the zone's loss there was a new leader after 1.1 s. The median was 0.7 s for two seconds and then under 0.12 s. Payments waited for 2.9 s, and for 1.8 s again when the zone came back.
Statements that had been sent to the lost proxies waited up to 28 s for TCP to give up, and the generators cannot tell those from the others. The next run should have HAProxy on each generator's machine.

## The next size

At 250,000/s the busiest row gets about 45 transfers a second that go statement by statement, or 30 with all the rows. Each holds it for about five trips with its client's, so the round trip must stay near 4 ms.
On these machines that means at most 7,000 statements/s for each proxy: 36 proxies, about 15 engine machines and 24 generators, or 640 cores. The write p99 is then still likely to be that row's queue.

## The questions for a third run

Reads now go in batches, and untidy payments are in the mix. One machine cannot say:

6. On the same 120 cores, what do batches gain when packets are the limit? We predict 45,000/s at the waits that 30,000/s had.
7. What gives out first now: a proxy's packets, the busiest row, or the generators?
8. With a load balancer beside each generator, how long do a lost zone's clients wait?

It takes 120 cores, and 48 for six generators.

## The third run: reads in batches

The same 120 cores, with 40,000 tables, a tenth of the rows, 9,000 connections and TLS. Each of six generators had an HAProxy that preferred its zone. Writes did not yet go in batches.
These are single runs with no long jobs. The hosts withheld up to half of some machines' time, and an idle round trip took 2 ms. Cells are p50 / p99 in ms, over all generators.

| Statements/s | Reads | Writes | Payments |
| --- | --- | --- | --- |
| 30,000 | 18 / 65 | 41 / 118 | 56 / 312 |
| 45,000 | 34 / 149 | 71 / 1,894 | 239 / 2,330 |
| 60,000 | Fell behind | Some never served | Fell behind |

**The prediction was wrong: batches gained nothing here.** Seven statements in eight ran in one, and at 30,000/s a proxy's loops used 1.1 cores of its 8. But processors were never the limit.
**The busiest row filled at about 45,000/s,** sooner than in the second run, whose payments were tidy and whose hosts were other ones. Its waiters then took every connection, so reads went unserved too.

| At 30,000/s | What clients saw |
| --- | --- |
| The leader's zone was cut off and lost its power, and started again after 26 s | Other zones' reads waited 1.5 s at most. That zone's clients reached another within 5 s, against 28 s without a load balancer. The busiest row's queue took 50 s to clear, with waits of up to 18 s. Everything was served. |
| The move, 75 s, begun three minutes after that zone's nodes had started | **It failed.** The busiest row filled in its first seconds, and 30 s later had the connections. Over 48,000 statements were never served. |

No answer was wrong and no write lost, in any generator whose report we read. One's report of the move had not come when the machines were given back. They cost 58 core-hours.

### Where that row's time goes

`testing/benchmarks/busy-row.sh` shows the limit on one machine in 90 s. It sends that row's traffic alone, with three writers and a round trip of 6 ms. These runs had 60 clients and no pause, on shared cores.

| What the row gets | Transfers a second | The row's time for each |
| --- | --- | --- |
| Only transfers that go statement by statement | 22 | 45 ms, or seven trips |
| Those, with lone updates between them | 15 | 65 ms, since each first waits for the updates before it to commit |
| Only transfers in one piece, each to a table of its own | 120 | 8 ms: in a queue, a piece keeps the row while it asks its partner |
| Those, with lone updates between them | 82 | 12 ms |
| The peak day's mix | 45 | 58% statement by statement, and 40% pieces |

A deeper queue serves no more: 47 a second with 200 clients. At 45,000 statements/s the row gets 43. With all the rows it would get a third fewer.

**What stands in the way of S5** is this row, and not processors, packets or the log. Three changes could lift it:

1. A piece near the head of the queue asks its partner ahead, and gives the partner's locks up as soon as anyone wants them. That could free 40% of the row's time.
2. Holders that go statement by statement follow each other, so that only the first waits for earlier commits. That could free 18%.
3. Their seven trips come down to the five that their client's messages and the commit need.

Together they would make about 140 transfers a second at this round trip, or 220,000 statements/s with all the rows. That is an estimate.

The first two were [built later](../decisions/groups-at-a-row.md). The third rested on a wrong count: the seven trips were five, and time in the nodes.
