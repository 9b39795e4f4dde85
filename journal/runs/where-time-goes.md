# Where the time goes

## The questions, written before the machine was borrowed

Short reads now run in batches, and the machine that builds them is too busy to time anything. One quiet machine of 32 cores, the size that the targets name, can say:

1. Where the main job's time goes at its full size: 40,000 tables and 9,000 connections.
2. What a statement costs at a high rate, beside a4f7e0ac, and what gives out first.
3. Why six timed runs at 40,000 statements/s, of both builds, did not end within 300 s.

The machine had 32 AMD EPYC cores without AVX-512, and 62 GiB. It seems slower than the machines of earlier runs, so compare only within this page.
The build had reads in batches, leased sequences and the 4 ms log turn, but not the fixes that followed this run.

## The main job at full size

One run: 40,000 tables, 9,000 connections, 2,500 statements/s. All 231,948 answers were right. It was one machine, so the phases count tables and not machines.

| | Measured | The limit, and how it was counted |
| --- | --- | --- |
| The whole move | 39.0 s | About 5 s. Engine B used 130 core-seconds more than before the move, and 24 cores were idle. The 45 flips are one log entry each. |
| Checks and the rehearsal on B, until the first flip | 16.7 s | The rehearsal is set to last 15 s |
| 5% of the tables have moved | 23.0 s | Waves are set a second apart until then |
| Half | 31.5 s | |
| 90% | 36.4 s | Waves of 1,000 are set a quarter of a second apart |
| The last table; the long tail | 37.5 s; 1.1 s | The last ones were simply in the last waves |
| Short reads, p50 / p99 | 0.69 / 2.2 ms | Not counted |
| Short writes | 2.9 / 7.3 ms | Not counted |
| Dashboards | 1.0 / 4.8 ms | Not counted |
| All short statements, p99 during / before the move | 5.2 / 4.1 ms | |
| Within 1 s of their table's flip, p99 / worst | 6.8 / 17 ms | |
| The 32 cores during the move | Nodes computing 18%, nodes in the kernel 8%, the generator 2%, waiting for the disk 0.6%, idle 73% | |

The shares come from `/proc`, over the whole move. Time in the kernel was not split here; in the profile below most of it is sending and wake-ups. Threads waited for a core for under 1% of the machine's time.

**The move mostly waits, and on purpose:** about 31 of its 39 seconds are the rehearsal and the pauses between waves. It takes eight times its limit. To shorten it, the pace must follow the clients' waits and not the clock.
**The slowest 1% are writes.** During the move 58% of them were transfers that go statement by statement, 32% other writes, and 6% reads. Batches of reads cannot change that.

## At 20,000 statements/s

2,000 tables and 600 connections, 30 s of warm-up, three runs of each build in turn. The real driver kept one connection in 16. No answer was wrong.

| | This build | a4f7e0ac |
| --- | --- | --- |
| All nodes' processor time for a statement before the move, µs | 675; 693; 602 | 708; 722; 718 |
| Of that, proxies | 286; 325; 253 | 325; 333; 333 |
| Engine A | 241; 226; 215 | 217; 226; 223 |
| The catalog | 111; 111; 102 | 132; 130; 134 |
| Short p99 before the move, ms | 29; 15; 9.9 | 9.8; 13; 8.7 |
| **Short p99 during the move** | **31; 60; 51** | **26; 22; 19** |
| Median write before the move | 8.5; 6.5; 5.4 | 4.4; 5.3; 4.6 |
| Cores that the host withheld before the move | 2.8; 1.5; 0.4 | 0.4; 1.1; 0.8 |

The second run of this build was profiled for 8 s of its move. The generator was late by up to a third of the p99.

**Batches saved about a tenth, and not the half that the prototype did. The p99 during the move got worse.** Four statements in five ran in a batch.
The worst seconds are the first and the last of a move, in both builds. Why they are worse now was not traced.
The longer log turn saves a sixth of the catalog's time, and is the likely cause of the slower writes. The two changes were not timed apart.

| A proxy's time, by async-profiler during the move | Share |
| --- | --- |
| The compiler, still at work after 45 s | 17% |
| The general path: writes, their transactions, and drivers' catalog queries, which alone are 5% | 20% |
| Waiting for and reading sockets, and decoding replies | 14% |
| Sending to engines and the catalog | 10% |
| Sending to clients | 7% |
| Reading requests and finding decisions | 5% |
| The rest of an answer: statistics, samples and the session's state | 5% |

A round takes about 20 statements in each proxy. They are divided among several loops, two engine nodes, and light and heavy reads, so we infer that a batch holds one or two. Its size was not measured.
In engine A, 36% is the queries' own work, most of it in dashboards, and another 12% the compiler.

**What stands in the way,** by these figures: packets for each statement, which only larger batches can cut; writes and catalog queries on the general path; and dashboards' aggregates.

At 40,000/s both builds fell 8 to 15 s behind while cold, and never caught up, with about a fifth of the machine idle. That was one run each, and the generator may have been the limit.

## Reads by key, and untidy payments

| | This build | a4f7e0ac |
| --- | --- | --- |
| Prepared reads by key, 128 clients of pgbench, three runs of 6 s in turn | 146,700; 111,500; 167,300 a second | 123,300; 116,000; 96,100 |
| Their processor time, µs | 115; 137; 104 | 146; 152; 175 |
| Untidy payments in one piece, offered 2,500/s with no added delay, three runs in turn after 8 s of warm-up | 2,071; 1,455; 1,473 a second | 77; 102; 91 |
| The same through flips | 813; 460; 659 | 56; 96; 86 |

Payments fell up to 21 s behind, with 23 cores idle in the first run, so they wait for each other. For what, was not traced. None was wrong.

## The runs that did not end

The generator had stopped. Its lanes took a monitor that their own virtual threads also waited for, and the JVM passed it to one of those. A lane's tasks now run in a virtual thread too.

## The questions after writes went in batches

1. Where does the main job's time go at its full size now, and what rate does it hold through a move?
2. How do the highest rates of reads and writes compare with PostgreSQL's on the same machine?

## The main job with writes in batches

One run at full size on another such machine, whose host withheld 1.9 cores during the move. All answers were right. The build was 336f4a67c, so batched writes still took one trip too many for 10 s after a change of definitions.

| | Measured | The limit, and how it was counted |
| --- | --- | --- |
| The whole move | 41.1 s | About 5 s, as above: engine B used 2.3 cores for that time, and 22 were idle |
| Tables moved after 20 s; 30 s; 39 s | 1%; 60%; all | Progress was read only every 10 s. The rehearsal and the pauses between waves are as they were. |
| Short reads before; during the move, p50 / p99 | 0.50 / 1.5; 0.81 / 5.1 ms | Not counted |
| Short writes | 2.2 / 4.6; 3.4 / 15 ms | Not counted |
| Dashboards | 0.70 / 3.2; 1.1 / 6.8 ms | Not counted |
| All short statements, p99 | 3.6; 9.0 ms | |
| Within 1 s of their table's flip, p99 / worst | 8.7 / 27 ms | |
| The 32 cores during the move | Computing 16%, in the kernel 9%, waiting for the disk 0.7%, withheld by the host 6%, idle 68% | |

The move still mostly waits, on purpose. Of the slowest 1% during it, half were lone writes, a third transfers and a sixth reads. **M3 is missed in this run:** the p99 rose 2.5 times, against 1.3 in the last.
One run on a host that withholds cores cannot say whether the code is to blame. In the middle of the move 94% of the statements ran in batches.

The same cluster then held 30,000/s with a short p99 of 21 ms. Moving all tables back under that load took 2.7 s, in which the p99 was 490 ms. Nothing was refused.
[The limit of one machine](one-machine-limit.md) says what stands in the way of more.

## Highest rates, against the release

Closed loops of pgbench, 4 s after 4 s of warm-up, three runs of each build in turn on a machine that ran nothing else. Cells are transactions a second, and the nodes' µs for each.
Its host withheld about two cores in the runs with a star, and next to none in the others.

| | a4f7e0ac | e491257c1 |
| --- | --- | --- |
| Reads by key, 128 clients | 73,900* (208); 77,900* (198); 120,300 (160) | 204,400 (88); 87,300* (161); 196,000 (97) |
| Inserts, 200 clients | 34,900* (297); 36,000* (264); 47,800 (244) | 35,100 (277); 45,800* (200); 45,700 (214) |
| TPC-B, 64 clients | 2,157*; 1,318*; 3,421 | 2,993; 3,264*; 3,399 |
| TPC-B as a pipeline | 8,759*; 5,955*; 9,258 | 7,824; 9,536*; 8,751 |

**Reads by key gained 1.6 times. Writes in batches gained no rate at all:** they save the proxy a third, but the engine and the log do as much as before.
One PostgreSQL node made 185,400 reads, 66,800 inserts, and 6,738 and 7,687 of TPC-B. That was one run on the borrowed machine, whose host soon withheld eight cores. Turntable's run just before it made 52,400, 25,500, 807 and 3,846.
So no ratio to PostgreSQL is established.

## At 20,000 statements/s again, on a quiet machine

2,000 tables, 9,000 connections and the real driver on all of them. Three runs of each build in turn, in which the host withheld next to nothing. No answer was wrong, and nothing was refused.

| | 6652215cd | a4f7e0ac |
| --- | --- | --- |
| Short p99 before the move, ms | 7.3; 7.0; 7.0 | 7.5; 7.1; 6.8 |
| Short p99 during it | 12.8; 10.9; 11.0 | 12.9; 11.7; 13.7 |
| p99 within 1 s of a flip | 12.7; 14.8; 11.0 | 11.4; 20.2; 34.3 |
| All nodes, µs a statement, from before the move to its end | 505; 505; 500 | 670; 660; 660 |
| Of that, proxies | 185; 185; 180 | 270; 275; 270 |

**A statement costs a quarter less, and the worse p99 in a move did not show again.** The earlier runs had other code, 600 connections and a noisy host, so they are not explained. The p99 still rises 1.6 times in a move, against M3's 1.5.
