# A prepared route, or one general path

**Problem.** At 35,000 statements/s on 32 quiet cores, a proxy's loops took 208 µs for a statement. An earlier trial had served one repeated read on the loop, with no session thread,
for a quarter of the usual user time. It skipped admission, drift checks and session state, and covered a fifth of the mix. Should such a route be built in full?

## What a thread costs

Shares of each node's samples, from async-profiler on four crowded cores.

| | One prepared key read, 32 clients | Ledgerline at 3,000/s, 2,000 clients |
| --- | --- | --- |
| A proxy's time for a statement | About 55 µs | 250 to 330 µs |
| Of that, parking and resuming virtual threads | 4% | 5 to 7% |
| An engine's time | About 18 µs | 170 to 220 µs |
| Of that, making, running and ending a thread and a `Job` | 7% | 2%, and 5% for handing dashboards to the pool |

So the threads stay. The same code costs about four times as much in the mix, and no Java method has 2% of it. Only 4% of the samples were in code that was not fully compiled.
We take the rest to be cache misses on sessions, sockets, tables and fresh memory. The machine has no counters that could confirm it.

| A proxy's time in the mix | Share |
| --- | --- |
| The kernel, of which half is sending the answer and waking the client | 24% |
| Finding the plan | 11% |
| The collector | 7 to 14% |
| Catalog queries, which are 3% of the statements | 8% |
| Codecs | 5 to 7% |
| Reads, from the executor down, without the codecs | About 8% |
| Writes, likewise | About 6% |

A route with no thread would still read and write the sockets, lex the text, find the table and encode the call. We estimate its gain at a quarter of a proxy, or a tenth of all nodes.
It would have to repeat, or step aside for, rights, locks kept in the proxy, routines, transactions in one piece, batch routing and moving sessions. It was not built.

## What was built

Each gain is a share of the proxy's samples in the mix, before and after. These are single profiles of 20 to 25 s.

| Change | Before | After |
| --- | --- | --- |
| A rare table's plan is made from its template each time, and is kept only if it soon comes again (`BusyPlans`). Making it looks at no tree and encodes no definition. | 238,000 plans; collector 7 to 14%; finding plans 11% | At most 16,384 such plans; collector 4%; finding plans 11% |
| What a plan's literals need at each Parse is worked out once (`Literals`) | 1.6% | 0.2% |
| A pattern in a catalog query becomes a parameter | 2.1% for binding and planning | 0.7%, with all other binding |
| One switch writes all plain fields (`codec.Field`) | 5.0 and 6.8% in codecs | 5.9%: no gain that stands out from the noise |

We had expected the first to halve the time for finding plans. It only held it level: each plan is cheaper, and more are made. The gain is in the collector.
A flip needs no new plan in a proxy or an engine, before or after these changes: both engines' forms are kept by the plan's hash, which names no table.

The third at first did nothing. It looked for `LIKE`, and pgJDBC now writes `OPERATOR(pg_catalog.~~)`.

## Not done

`PackedPage.numbers` makes 36% of an engine's garbage, but takes 1.5% of its time. Reusing its arrays needs a rule for who owns a vector, which the kernel lacks.
Dashboards are a quarter to a third of an engine's time, in a profile whose largest method has 1.5%.

## A second look, and the roofline

At 50,000/s on 32 quiet cores a statement took 174 µs in the proxies, 134 in the engines, 56 in the catalog, 18 in other nodes and 128 in the generator.
A rate of 75,000/s leaves 427 for all of them, on a machine with no slack. A C program that only passes batched messages takes 14.

| A proxy's samples | Share | What a route without a thread would leave, estimated |
| --- | --- | --- |
| Sockets, wake-ups and decoding replies | 36% | 36% |
| Finding the plan: lifting literals 3.3, cutting out names 2.3, making the plan | 12% | 4% |
| The protocol and the executor, for reads | About 24% | 8% |
| The same for writes | About 8% | 8% |
| Catalog queries | 9% | 9% |
| The collector and other threads | 11% | 9% |

That is again a quarter of a proxy, and a tenth of all nodes. It would not reach half of the former cost, so it is still not built. In an engine, dashboards take 30%, sockets and
wake-ups 20%, writes 12% and other reads 9%, and no method has over 2.2%.

| Tried | Result |
| --- | --- |
| Less inlining, so that the code fits the caches (`-XX:InlineSmallCode=600 -XX:FreqInlineSize=100`), on one of two proxies side by side | Its compiler was done minutes sooner. Once warm, a statement took 8 to 17% longer. Dropped. |
| [Shenandoah](collector.md) | A quarter to two fifths more time. Dropped. |
| `Entries` remembers the names that it has found | Kept. Searching its tree had been about 1% of a proxy. |
| A plan remembers that none of its literals can change | Kept. Binding a driver's catalog query again at each Parse had been 0.7%. |

On five crowded cores, one run each, Turntable and PostgreSQL 15 served: 32,664 and 26,226 prepared key reads a second from 128 clients; 252 and 190 new connections;
452 and 433 results of 10,000 rows; and 11,044 and 1,800 questions about a table's columns. So no interface there stood out as slow.
