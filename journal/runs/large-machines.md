# What binds on large machines

The figures are in [scaling](many-machine-figures.md). The aim was 500,000 statements/s with transfers. The first runs, on
74 machines, held 40,000, and served 246,000 without transfers. Once the catalog added merged increments, 31 machines held 80,000 and served 160,000.
A run on 600 cores was planned, but the machines were refused twice, so nothing shows how the present code does at that size.

## With merging: the packets

One transaction in a thousand was [traced](../../docs/operate/monitoring.md#trace-statements) at 100,000/s, through the move and the death. Means, in ms:

| Step | Reads under 40 ms (3,223) | Slower reads (56) | Transfers over 40 ms (149) |
| --- | --- | --- | --- |
| To the catalog's leader and back | 5.1 | 10.7 | 19.8 |
| To the engine and back | 5.7 | 18.0 | 12.2 |
| Queue for a batch | 1.4 | 2.4 | 5.4 |
| Queue for the proxy's loop | 1.1 | 2.3 | 3.2 |
| The proxy's work | 0.3 | under 1.1 | 1.3 |
| Replication | | | 4.7 |
| With the client | | | 14.1 |
| In the proxy, in all | 15.1 | 47.3 | 65.9 |

Lock waits were among the nine largest steps of no kind. The client's median read was 22 ms, so about 7 more passed between it and the proxy.

The time is on the way, and not in our threads: on a loaded cluster, a bare TCP handshake with a proxy's machine took 4 to 8 ms, and 2 ms between quiet
ones. Each machine's traffic passes through one tunnel thread, which at 90,000/s was 70% busy on proxies and generators, 55 to 60% on engine nodes, and 50% on the
leader. The leader's process used one core, its busiest thread under half. So read points, pulls and the log did not bind, and were left as they are. Nor did the
controller's flushing, though the blob nodes were nearly full.

The rate for each core fell with size, at the same p99. At 15,000/s for each proxy, three proxies gave a median read of 14 ms, and eight gave 22 at 12,500.
We think that with more peers fewer messages share a packet, in our connections and in the tunnel; we did not count that.

| Tried | Result |
| --- | --- |
| Pace a node's batches when the leader is far (900058b6) | Kept. Each of a proxy's eight loops had asked all three members, which made 31% of its packets. Packets to the catalog fell from 0.76 to 0.32 for each one to an engine. At 55,000/s on 56 cores the p99 went from 47 to 39 ms for reads, and from 102 to 80 for writes. |
| Preload several tables at once (0ebd9646) | Kept. The move on that cluster went from 152 s to 53. |
| Four threads in each proxy and engine node, not eight | No gain at 90,000/s: a p99 of 58 and 114 ms, against 55 and 111 |
| The kernel's usual time slices, in case our threads kept interrupting the tunnel's | Nothing beyond the noise, in alternating spans of 10 s |

Each is a single run. Next we would hold a proxy's messages to one engine node for half a millisecond on one connection. That should save a fifth of its packets at this size, but
little with 16 nodes in an engine.

Without merging, the one slow write among the traces at 30,000/s on 56 cores spent 1,567 of its 1,581 ms in `lock wait`. At 40,000/s the p99 of writes was 7.5 s.

## A node that comes back

The [faults](many-machine-figures.md#one-node-at-fault) ran on 9c00b088. Earlier ones, at 12,500/s on 4,000 tables and 368 cores, had met F2. These did not, and nothing has been tried against them yet.

| Miss | What is known |
| --- | --- |
| 28 s, from the second in which a killed engine node had started again | It at once got half of its engine's tables, and its machine was 77 to 98% busy for over 30 s, often with two cores compiling. A traced dashboard took 3.5 s: 1.3 fetching files, 1.4 in other waits on that node, and 0.6 queueing for its pool. Writes to a few tables were refused with "the table's writer could not commit in time". One generator then served almost nothing for 10 s, probably because those writes held all its connections. No slow write was traced. An engine B node was killed 9 s in and came back too, which may have prolonged it. |
| 9.3 s with a lossy engine A node; 11 s with a proxy cut off; 6.4 s with a lossy proxy | Not traced |

A move warms engine B before it gives it tables. A node that joins should get the same: rehearse, preload, and then take its tables in waves.

A first attempt was void. With one HAProxy machine for all clients, the load fell behind before any fault: that machine's tunnel was 97% busy, and traced transfers spent 117 of 151 ms with the client.

## The first runs, in the order that we met them

| Symptom | How we knew | Cause, and what was done |
| --- | --- | --- |
| The generator stalled for 3 to 10 s, holding rows | Its own lateness was 3,480 ms, and 6 ms with its whole heap touched at the start | The first touch of a page is very slow on these machines. Engine nodes whose heaps grew froze too, and were taken for limping. |
| After one of three proxies died, 12,500/s fell behind for good | 64 places over 12 ms is 5,300/s for a proxy, and two served 11,400 | Admission's places now grow with the network's round trip. The same cluster then kept its rate through each fault. |
| From 50,000/s, writes waited for seconds while nodes were half idle | `turntable.lock_waits` showed 2,056 waiters on the busiest table, and 600 on the next | The busiest row. See below. |
| Without transfers, p99 passes 50 ms at 146,000/s with nodes half idle | Proxies and catalog members paused for 30 to 45 ms every few seconds | Probably those pauses, and queueing for admission. Not traced. |

## The busiest row, when proxies merged

At that time a proxy summed its own transactions' increments; [the catalog now does](../decisions/merged-increments.md). Setting the 200 busiest tables to merge increments did not help: 1,900 statements waited on each of the two busiest at 100,000/s, and
writes were falling behind from 50,000. The two runs had different seeds, and the second one's busiest tables had fewer rows. With
`pgbench` on one pair of merging rows, through one proxy:

| Clients | Transactions/s |
| --- | --- |
| One, making transfers | 29 |
| 32, making transfers | 678 |
| 32, with three single updates to four transfers | 528 |
| The same, and one upsert in eight | 146 |

A group forms only among one proxy's transactions on the same tables. Ledgerline pairs the busiest table with any other, over 22
proxies, so nearly every group is of one, and holds the row from its seal to its commit. And its upserts wait for every sharer.
Groups have since been replaced: [the catalog adds the amounts](../decisions/merged-increments.md).

For this reason the run on 1,000 machines was not repeated: it would have met the same row at a longer round trip.

## Not built

| Design | Why not |
| --- | --- |
| Pushing a busy table's commits to its readers | Ledgerline has one commit to seven reads. With more than seven readers, pushes outnumber the pulls that they replace. Pulls go to followers in batches instead, and the leader was 45 to 49% busy from 146,000/s to 246,000. |
| Cells, in which a proxy reads from a few nodes | Each cell would have to follow each table, so with seven cells or more most reads would first pull. Writes must reach any writer in any case. It may still pay on machines of one core. |
| Read points from followers | A follower must first learn the leader's position, which is the same packet. Pacing bounds those. |
| Sharding the log | It did not bind. |

## Elections

One leader served the 74 machines through all of these loads, overload included. We saw four ways to spend a term without a fault: a new leader that
made way because it still counted as limping after an earlier cut, which is fixed; split
votes among followers that stand together, which is [fixed](../decisions/limping-nodes.md#split-votes); a second candidate straight after a leader
makes way; and, after all members restart, a first leader that is replaced a second later, probably because it is still replaying its log.
