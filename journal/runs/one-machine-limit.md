# The limit of one machine

## The questions, written before the machine was borrowed

[The last table](where-time-goes.md) left these open, and the machine that builds is too busy to answer them:

1. What gives out first at 40,000 statements/s and above, with 9,000 connections: a thread, the compiler, the collector or the generator?
2. Why is the p99 during a move worse than a4f7e0ac's at 20,000/s?
3. What do the length of a round, the log's turn and the collector each gain by themselves?

Once writes went in batches, a second machine was borrowed for these:

4. What does the main job cost now, and what rate does it hold through a move?
5. What is served at twice that rate?
6. What do untidy payments reach, still and through flips?

Both machines had 32 AMD EPYC cores, and their hosts withheld up to 8 of them at times. The p99 follows that more than any setting, so only the processor time below can be trusted.
All runs had 10,000 tables, a fifth of the rows, 9,000 connections and the ordinary day. No answer was wrong.

## What gives out first

1. **The generator did, at 40,000/s.** A lane that sent 8,000 statements a second was three quarters busy, and was late by 11 s once the machine filled. It now has a lane for each 5,000. A statement costs it 100 µs here.
2. **Then the busiest row does.** On the ordinary day every transfer goes statement by statement. At 30,000/s one holds its first row for 10 to 12 ms, nearly all of it in hops between busy threads.
   At 40,000/s that row gets about 30 a second, and a cold start or a move fills it. Its waiters are then refused and sent again, which takes connections and processor time.
3. **A cold cluster is slow for half a minute.** Without the code caches it was seconds behind at 3,000/s, and silent proxies lost locks. With them the median was 35 ms.

The question of the worse p99 in a move was not answered here.

## The settings, in turns in the same processes

Commit 39af3b325 let them change while the nodes ran. Each ran twice for 5 s at 30,000/s, before writes went in batches. Cells are cores, from the turn in which the host withheld less. Each row adds to the second.

| | Proxies | Engines | Catalog | Thousand segments/s | Short p50 / a usual second's p99, ms |
| --- | --- | --- | --- | --- | --- |
| Rounds of 2 ms | 5.57 | 5.06 | 1.87 | 160 | 3.7 / 16 |
| A busy loop asks one witness, and waits 5 ms for it | 5.58 | 5.22 | 1.78 | 152 | 3.9 / 19 |
| **Rounds of 4 ms** | 5.19 | 4.75 | 1.67 | 140 | 5.3 / 17 |
| Rounds of 8 ms | 4.72 | 4.32 | 1.45 | 127 | 8.7 / 28 |
| 4 ms, on three loops in place of four or five | 4.95 | 4.64 | 1.68 | 132 | 6.6 / 24 |
| 4 ms, never reading early | 5.20 | 4.74 | 1.80 | 139 | 5.5 / 21 |
| 4 ms, with dashboards in the key reads' batch | 5.20 | 4.71 | 1.66 | 139 | 5.9 / 18 |
| 4 ms, with a log turn of 1 ms | 5.49 | 5.19 | 1.88 | 139 | 6.3 / 22 |

The witness saves a twentieth of the packets, and rounds of 4 ms another 7% of the time. Both are kept: a round now lasts 1 ms for each loop that works in rounds, up to four.
**We had expected far more from larger batches.** But a round's own packets are only about a seventh of the cost. The rest is paid for each statement, in a flat profile: a batched read still costs a proxy about 100 µs of its own code,
where a closed loop of 128 clients pays about as much on all nodes together. We infer that the sessions' and tables' data is cold now, rather than the code. The machine has no counters that could show it.

Two trials in runs of their own were not kept. G1 in place of ZGC took the proxies from 6.5 cores to 6.6. Filling loops to 75% in place of 60% fell behind when the rate doubled.

## With writes in batches, and cheaper dashboards

One run of each at 30,000/s, on different machines of the same kind. The second lacked the last of the changes to dashboards.

| | Before | After |
| --- | --- | --- |
| Statements in batches | 81% | 96% |
| Proxies, µs a statement | 217 | 195 |
| Engines | 207 | 178 |
| The catalog | 73 | 67 |

That does not say what each change gains: [write batches](../decisions/write-batches.md) and [dashboards](../decisions/dashboards.md) have their own figures. Drivers' catalog queries are most of what is left outside, and take 8% of a proxy.

| Offered | Served |
| --- | --- |
| 30,000/s, no move | All, with a short p99 of 19 ms |
| 40,000/s, with a move | Nearly all, with a p99 of 1.3 s, but the busiest row's writes went unserved |
| 80,000/s for 20 s after that | 45,000/s, and as many until the backlog was gone |

**M4 and M7 are missed.** Throughput does not collapse in an overload, but the busiest row does. Three changes were made for overloads, and none has a gain measured by itself:
slow reads wait in their round and not on the general path, a client that waits long stays in rounds, and a loop in rounds has twice the places.

## Untidy payments

One run of each, in one piece, with 512 connections. They fell 15 s behind while cold, so the waits say nothing.

| Round trip | Still | Through flips |
| --- | --- | --- |
| None | 1,776 a second | 1,177 |
| 1 ms | 1,429 | 762 |

At that limit 24 cores were idle. The lane took 420 µs for each payment and was 70% busy, and the one payment in a hundred that goes statement by statement took most of the row's other time.
A payment cost its proxy 1.2 ms, a fifth of it in unfolding its triggers anew. **W5 is missed.**
