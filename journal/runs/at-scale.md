# The peak day with all its rows, and a thousand nodes

**S5 and S1 are both missed, and one run [applied a write twice](../bugs/transactions/lost-link-passes-for-committed.md).** No other had a wrong answer or a lost write.

**The runs in three zones had no batches, but for the last.** We traced one transaction in 100, and learned only afterwards that a role with `turntable.trace_one_in` runs nothing in a batch. The thousand nodes had batches.

Each is a single run with 40,000 tables, all the rows, 9,000 connections and TLS.
The real driver had one connection in 16, and each generator had an HAProxy that preferred its zone. Cells are p50 / p99 in ms.

The machines' traffic passes through a tunnel with one thread on each. An idle round trip took 2 ms. Their hosts withheld about an eighth of the time, and two thirds of some machines' for minutes.
That sets the p99 more than the rate does. Each set of questions was written before its machines were borrowed.

## 128 cores

[The last runs in three zones](three-zones.md) had a tenth of the rows, and no writes in batches. Their move failed. One machine cannot say:

1. With all the rows, what rate do the same machines hold? We predict that the busiest row fills near 65,000/s.
2. What slows the first seconds of a move, when every hop crosses a network?
3. Does a move go on rightly through a lost zone, a restart of every node and a power cut on all catalog members?

The build was d6314d952, on six proxies and six machines for engines, all of 8 cores, with five catalog members and three blob nodes of 4. Six generators made the load.
Two of them did not keep step with the others, so the table has the other four, and the true rates may be up to a third lower.

| Statements/s | Reads | Writes | Payments |
| --- | --- | --- | --- |
| 30,000 | 19 / 102 | 25 / 96 | 30 / 254 |
| 45,000 | 26 / 239 | 41 / 246 | 99 / 1,252 |
| 60,000 | 30 / 154 | 39 / 154 | 78 / 472 |
| 75,000 | 49 / 654 | 55 / 673 | 516 / 12,560 |

**The prediction named the wrong row: the fee row fills first,** at about 700 payments a second. In an earlier try the payments' generator lost half of its time to its host, and that row filled at 340.

The run with faults, at 45,000/s, **failed before its first fault.** In the middle of the move, the machine that wrote the busiest table lost two thirds of its time.
Its queues grew to a second, and writes of that table waited out their deadline. Each was sent again on the connection that it had, and we infer that they came to have most of the 9,000.
The generators never caught up, and 3.6 million of 30 million statements went unserved. The moves, the lost zone, the restart of two zones and the power cut then all ended rightly, but their waits say nothing.
Question 2 was answered [on one machine](../decisions/pace-of-a-move.md).

## A thousand nodes

The last such run is [four releases old](thousand-machines.md). A small cluster cannot say:

4. Do batches work when each of 200 proxies has 690 engine nodes to send to, and a batch holds one statement?
5. What rate holds on the ordinary day, through a move? We predict that the busiest row fills near 20,000/s, as before.
6. Is every answer right while proxies are frozen and cut off, the leader dies, and 5% of the machines fail at once?

There were 1,007 nodes: 200 proxies, 697 engine nodes, 63 blob nodes, 40 relays, five catalog members and two controllers. **Five nodes shared each of 200 machines of 3 cores.**
All were in the fleet 52 s after their start. One machine then stopped answering by itself, and stayed so.
The build was d6314d952 with early forms of [groups at a row](../decisions/groups-at-a-row.md) and of [the paced move](../decisions/pace-of-a-move.md), and without the confirmation of deadlocks.

A round of faults took 40 s. Ten proxies were frozen, and ten machines cut off, each for 12 s. The catalog's leader was killed. Ten other machines fell silent at once, and were killed and started again.

| Statements/s | Meanwhile | Reads | Writes |
| --- | --- | --- | --- |
| 15,000 | The long jobs | 30 / 158 | 58 / 269 |
| 15,000 | A move's rehearsal | 36 / 189 | 67 / 331 |
| 15,000 | That, and a round of faults | 43 / 341 | 83 / 654 |
| 20,000 | The first waves | 51 / 261 | 102 / 989 |
| 20,000 | The other waves, and then a round of faults | 65 / 384 | 136 / 15,447 |
| 25,000 | A move back | 55 / 24,788 | The busiest table's went unserved |

**The prediction held: the busiest table's writes began to queue at 20,000/s, as the move reached it.** On the ordinary day every transfer goes statement by statement, so groups at a row gain little.
Of 7.1 million statements 5,670 went unserved, and every one that the reports name was a write of that table. Each generator audited its tables. The move took about 150 s, of which 90 came before the first wave.
A history was recorded beside the second round of faults, and its checker found every promise kept. It counted no statement over 10 s, though its longest stall was 10.6 s.

No rate met the limits on the p99, even doubled. Processors were not the limit: the median machine was idle for over half of the time, and lost an eighth to its host.
A read crosses a load balancer, a relay, the leader and an engine node, and each may be on a host that stalls. We infer that this makes the tail, and took no traces there.

## 220 cores

The busiest row now passes groups, the fee row's [batches are screened](../decisions/fee-row-budget.md), and a move keeps to the clients' waits.

7. With twice the proxies and half as many engine nodes again, does the rate follow? We predict 90,000/s while nothing moves, with the fee row as the limit.
8. At two thirds of that, is every statement served through a move, a lost zone and a restart of every node?

The build was 8703c5363, on twelve proxies, nine machines for engines and five catalog members, all of 8 cores, with three blob nodes of 4. Nine generators made the load.
**We chose the machines:** 48 were started, and the 13 whose hosts withheld most in a trial of 20 s were given back. The others still lost an eighth of their time.

| Statements/s | Reads | Writes | Payments |
| --- | --- | --- | --- |
| 30,000 | 16 / 154 | 20 / 133 | 29 / 195 |
| 45,000 | 19 / 173 | 24 / 149 | 39 / 341 |
| 60,000 | 24 / 286 | 29 / 254 | 63 / 445 |
| 75,000 | 24 / 635 | 28 / 616 | 63 / 362 |
| 90,000 | 31 / 232 | 36 / 232 | 121 / 2,330 |
| 105,000 | 36 / 2,701 | 42 / 2,782 | 2,399 / 6,752 |

Each step lasted 25 s. **The prediction held: the fee row filled at about 900 payments a second.** The payments' generator then stopped, and the other eight went on to 106,600/s with reads of 41 / 331.
Both the code and the machines had changed, so this does not show what each gained. The rate for each core fell from 470 to 410.

### Where the time goes at 90,000/s

| Machines of 8 cores | The nodes, cores | The tunnel | Withheld | For a statement, µs |
| --- | --- | --- | --- | --- |
| Each of 12 proxies | 2.2 | 0.6 | 1.3 | 295 |
| Each of 9 for engines | 2.2 | 0.5 | 0.7 | 220 |
| Each of 5 catalog members | 0.9 | 0.4 | 1.3 | 50 |

This is the trace of a payment that went statement by statement, at about that rate: 593 ms in all, of which 442 were waits for locks, 48 replies from the catalog, 29 replies from the writer and 20 its client.
Others like it spent 150 to 300 ms outside those waits, and hold the fee row for their last steps. We infer that nine of them a second take most of that row, with the batches between them.

### Through faults

At 60,000/s, for 15 minutes, the tables moved nine times. The leader's zone was cut off and lost its power for 30 s, every node was restarted, and last all five catalog members lost their power.

| Step | The eight generators without payments | Payments |
| --- | --- | --- |
| The start | Reads 31 / 129 | They fell 10 s behind, and had caught up after 90 s |
| A move to B, 121 s, and back, 14 s | Reads' p99 up to 303 | A p99 of up to 11 s in the last waves |
| The lost zone, in a move | For 15 s the p99 was 3 s, and then 173 ms | 8 s behind, and caught up after 75 s |
| The restarts, a zone at a time, in moves | Waits of up to 12 s | **They fell behind for good** |
| The power cut | The members answered after 17 s, and the backlog was gone 40 s later | |

Those eight had every statement served. The payments' generator left 557,480 of its 6.4 million unserved, since waiting payments had its connections.
After the lost zone, its clients stayed with the other zones' eight proxies. The median read took twice as long from then on, and we infer that the fee row's rate fell with it.

A second run at 45,000/s, for 9 minutes, restarted every node from a1eb202dc while the tables kept moving. **It did worse.** All was served through the restart of the first zone.
A move back to A then began while the second zone's engine nodes were being replaced. Writes queued, and the generators never caught up: 1.5 million of 25 million statements went unserved. That was not traced.
In that overload **one write was applied twice.** So no run served every statement through a move and the faults.

### With batches

A last run on that cluster had no tracing, and its tables were on engine B. The hosts now withheld a fifth of the time, and two thirds of one engine machine's.
The eight generators without payments reached 93,400/s with reads of 25 / 384, and 106,600/s with 35 / 3,738. **But the fee row was already full at 260 payments a second,** in the first step.
We did not find out whether batches, engine B or the hosts were the cause. If it was batches, the 90,000/s above does not hold with the default settings.

## What stands in the way

1. **The fee row.** S5 gives it 25 payments a second that go statement by statement. Each holds it for 9.5 trips, so at 4 ms they alone take all of it. More machines help only by shortening the round trip.
   Running triggers at the writer would spare two trips. That was not built.
2. **A slow machine keeps its busiest table.** It answers heartbeats well enough not to count as limping. Nothing moves one table's writer for its waits.
3. **Clients do not return to a zone that is back,** so one lost zone leaves a third of the proxies idle until they connect again.
4. **The tail of these machines.** Even at the lowest rates the p99 over all generators was about 100 ms or more, and on the quietest generators 50 to 90. Quiet machines would be needed to tell the product's share.

We did not grow further, since one row set the rate and most cores were idle. The three clusters cost about 610 core-hours.
