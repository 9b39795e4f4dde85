# The figures of a4f7e0ac

Turntable's main job is to serve the traffic of Ledgerline, the benchmark's payments company, while every table moves from engine A to engine B.
One run of the newest code at full size moved the 40,000 tables in 39 s, with a short p99 of 5.2 ms. At 20,000 statements/s its p99 during a move is
worse than that of a4f7e0ac. [The journal](where-time-goes.md) has both.

On the rest of this page, "this release" is a4f7e0ac. It was measured at **a tenth of Ledgerline's size**: 4,000 tables, the largest with 1,000,000 rows. The traffic was the full
2,500 statements/s over 9,000 connections. Each figure is the median of three runs, with the range in brackets. See the [method](#method).

## The main job

No run had a wrong answer or a lost write.

| Waits in ms | This release | Release fd38b102, in turn with it |
| --- | --- | --- |
| Short statements before the move, p99 | 5.4 (4.7 to 5.6) | 6.3 (4.6 to 6.4) |
| Short statements during the move, p99 | **6.5** (6.0 to 6.8) | 7.3 (6.1 to 9.7) |
| Their p99.9 | 10.5 (10.5 to 11.1) | 11.3 (10.2 to 18.1) |
| Short statements within 1 s of their table's flip, p99 | 9.7 (9.3 to 10.5) | 9.6 (9.4 to 10.6) |
| The worst of those | 22 (21 to 27) | 20 (20 to 23) |
| Cores that the nodes kept busy | 5.1 (4.8 to 5.4) | 5.9 (4.7 to 6.3) |

This shows no gain, since the host withheld more processor time from the runs of fd38b102.

Only fd38b102 was measured at 25,000/s. It used 14.8 cores, and its short p99 was 243 ms with nothing moving, and 284 while all tables moved back at once.
Three runs in six had one stall of 0.3 to 2.3 seconds. In two of them the generator was late by most of that. The cause is not known. One machine did not hold 50,000/s through a move.

    SIZE="--tables 4000 --rows 1000000" WARM_UP=30 testing/benchmarks/turntable.sh main rate:25000

## Highest rates

These are closed loops of pgbench, with no table moving. **Writes miss their targets,** which are PostgreSQL's rate, or half of it for TPC-B statement by statement.

| Transactions a second | This release | Release fd38b102, in turn with it | One PostgreSQL node, each run, on another day |
| --- | --- | --- | --- |
| Reads by key, 128 clients | 138,500 (134,500 to 140,600) | 138,000 (129,200 to 141,200) | |
| Inserts, 200 clients | 43,600 (41,400 to 46,000) | 42,800 (42,500 to 44,200) | 75,600; 70,500 |
| TPC-B, 64 clients | 3,448 (3,365 to 3,592) | 3,603 (3,586 to 3,635) | 8,059; 7,733 |
| TPC-B as a pipeline | 8,120 (7,944 to 9,237) | 8,789 (8,070 to 9,244) | 12,396; 9,261; 12,175 |

    STEP_SECONDS=4 testing/benchmarks/writes.sh turntable postgres -- key:128 insert:200 tpcb:64 piped-tpcb:64

## The peak day

The peak day adds what real services send to the ordinary traffic:

- Half of the short reads are inside a transaction, and are timed through its `COMMIT`.
- Four in five transfers are sent in one piece, and the rest statement by statement.
- There is one payment for every 100 statements, sent in one piece. It has an idempotency key, a debit that may not overdraw, a credit, a credit to one
  shared fee row, and entries with serial ids under foreign keys.

Payments are *untidy*, as real ones are. Of every 100, one is rolled back, one fails on a missing parent, one is sent statement by statement, and half have their values in the text.
One trigger stamps each changed account with the time, and another keeps its history. During a move, one of their four tables flips each second, so they are mostly on different engines.
`--tidy` leaves all that out, except that on the peak day half of the clients still put their values in the text.

Payments return their balances. At the end the checker replays the saved entries in the order of their ids. Every returned balance must fit that order, even in a payment that was rolled back, and so must the history and the stamps.

| Command | What it sends |
| --- | --- |
| `turntable bench --mix peak_day` | The whole peak day |
| `turntable bench --mix payments --payments piece` | Only payments, each in one piece |
| `turntable bench --mix payments --payments serializable` | The same under `SERIALIZABLE` |
| `turntable bench --mix payments --payments orm` | Only payments, statement by statement, as an ORM sends them |
| `turntable bench --mix payments --payments function` | Only payments, as calls of a stored function. |

Tidy payments alone ran three times on a new cluster, with a round trip of 1 ms on every link. None was refused or wrong. **Through flips they miss the target,** a p99 of 50 ms.

| Payments through one fee row | Release fd38b102 | PostgreSQL with two standbys and no pooler |
| --- | --- | --- |
| 2,500/s in one piece: p99 in ms, nothing moving | 25 | |
| The same through three flips a second | 117; 76; 65 | |
| The highest rate in one piece | 9,064; 8,547; 8,307 | |
| As a stored function, offered 2,500/s | All served through flips, with a p99 of 65; 174; 54 | 404; 400; 414 a second |
| As an ORM sends them, one run | 21 a second | 106 a second |

`testing/benchmarks/payments.sh` makes these runs. With no added delay (`turntable.sh payments:2500`), this release's p99 through flips was 47 ms in one run, and that of fd38b102 was 53.
The host starved two further pairs of runs, in which each release failed once.

## Network round trips

The simulation counts these (`ClusterSimulationTest#transactionsTakeNoMoreRoundTrips`), with the client's own trips except a lone `BEGIN`.
Beside other writers, waits for a batch add up to 0.7. The first write of a table that has been idle takes up to three more.

| Round trips in sequence | Turntable | Target |
| --- | --- | --- |
| A read by key | 2 | 2 |
| A read in a transaction, with its `COMMIT` | 3 | 3 |
| A write by key | 4 | 4 |
| A transfer, statement by statement | 7 | 7 |
| A transfer in one piece | 4 | 5 |
| An ORM's lock, insert and update | 9 | 11 |

## Not measured

These runs leave out the full 40,000 tables, the main job on PostgreSQL, the whole peak day on one machine, overload, hot rows and TPC-H.
[Large clusters](../../docs/operate/capacity.md) has the peak day on many machines. Figures on other pages are from earlier releases unless they say otherwise.
The journal has [the commits that were timed](last-fixes.md), [each run of fd38b102](awake-loops.md), and [earlier figures](figures-before-the-redesign.md), several of which missed their targets.

## Method

The cluster and the load share one virtual machine with 32 AMD EPYC cores and 128 GiB. It runs nothing else, but its host has other tenants, so compare
only runs that were made in turn. The cluster is the default of `turntable up`: separate processes, three copies, `fsync` on. The result cache is off.

At full size Ledgerline has 40,000 tables, the largest with 10,000,000 rows, and 9,000 pgJDBC connections. It sends 55% short reads, 30%
dashboards, 12% short writes and 3% catalog queries, beside a long read and a long write. The load is open loop: a wait
runs from when the statement was due, and includes retries. The generator reports its own lateness.
Above 25,000 statements/s it leaves the driver to send everything on one connection in 16, whose waits it reports apart. On the others it sends the driver's bytes for reads and dashboards itself,
which takes less of the machine. Every answer has the same check. `--driver-one-in 1` keeps the driver throughout, and so does TLS.
Every answer is checked, and every table is audited at the end. Each run starts new processes on a copy of the loaded cluster, draws a new
seed, and is timed for 15 s before the move.

The scripts need Linux and `jq`, and each prints its steps and further needs with `--help`. To measure another commit, set
`TURNTABLE` to its launcher and `WORK` to another directory. `./turntable demo` runs the main job from nothing.

## Large clusters

These are single runs on shared virtual machines, whose speeds differ by up to a factor of two. Their network is slow: a round trip took 2 ms when idle, and 4 to 12 ms under load.
They used TLS, and every answer was checked. None was wrong, and no write was lost.

### The peak day in three zones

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

The target of 250,000 statements/s has not been tried, and these waits miss its limits. [The journal](three-zones.md) has the traces.

The rest of this section is from an earlier release. The largest cluster so far had 1,000 machines, most of one core, with 200 proxies and 40 relays. It served 20,000 statements/s, and did not hold 25,000.
[The journal](many-machine-figures.md) has those runs.

### The catalog alone

Five members of 8 cores, and up to 1,020 simulated nodes on 51 machines. For every eight read points there were two pulls and a commit.

| | Read points/s | Their p50 / p99 ms | TCP segments/s into the leader | Into a follower |
| --- | --- | --- | --- | --- |
| No relays | 16,500 | 7 / 41 | 95,000 | 44,000 |
| No relays | 33,000 | 10 / 46 | 133,000 | 65,000 |
| 40 relays | 17,000 | 10 / 30 | 41,000 | 12,000 |
| 40 relays | 34,000 | 12 / 42 | 48,000 | 12,000 |
| 40 relays | 85,000 | 14 / 47 | 60,000 | 12,000 |

The times are medians over the generators, and the segments include the tunnel's. A bug in the generator stalled 18 of them without relays and
34 with, so the catalog's ceiling was not reached. The program is `CatalogLoad` in `cli/src/test`, whose `main` lists its arguments.

## Limits

- **A busy row.** A transfer holds its first row for several round trips. At 2 to 5 ms each, a row takes about 50 a second, and
  beyond that gets a queue, which takes up its clients' connections. More machines do not help. Send such transactions [in one piece](../../docs/sql/busy-rows.md).
- **Packets.** A proxy sends about four for each request, and receives as many. On these machines that lengthened the round trip from about 5,000 statements/s for each proxy, long before its cores were full.
  One HAProxy machine passed only 21,000 statements/s.
- **Small nodes warm up slowly.** Each sees few statements, so its code is compiled late. p99 was still falling after five minutes.
- **Every proxy talks to every engine node.** Each network thread has its own connections, so with more nodes fewer messages share a packet.
- **Sessions [move](../../docs/operate/restarts.md#restart-every-node) only within a machine.** Behind a load balancer a slow proxy [ends its sessions](../../docs/operate/faults.md#slow-nodes), and one that is added gets only new clients.

## At 10,000 machines

This is an estimate. In order, these would give way:

1. The hottest table's one writer, and hot rows.
2. The leader's network. 400 relays would send it ten times the batches; relays would need relays of their own.
3. Connections. Each of 2,000 proxies would keep one to each of 6,800 engine nodes; proxies would need a subset each.
4. The one log, which has carried about 30,000 commits/s with its leader under half busy. Only then would sharding help.

## Making load from several machines

`testing/benchmarks/machines.py` describes such a cluster for [`deploy`](../../docs/operate/deployment.md). Load the tables once. Then run one generator on each machine, here the second of ten:

```sh
turntable bench --seed 1 --rows 1000000 --warm-up 0 --before 0 --move none
turntable bench --rows 1000000 --share 2/10 --rate 80000 --connections 900 \
  --move none --job-seconds 0 --before 300 --start-at 2030-01-01T12:00:00Z --histograms 2.csv
testing/benchmarks/merge.py 1893499200 10 *.csv    # the rate and percentiles of all, for every 10 s
```

Each generator owns a tenth of the traffic's tables, and so checks every answer as one alone would. A transfer may end in any table. On the [peak day](#the-peak-day), the first generator sends all payments. Run `turntable migrate` beside them.
With TLS, a generator of 8 cores makes about 12,000 statements/s. Without a load balancer, shorten `net.ipv4.tcp_keepalive_time` and `tcp_retries2` on its machine, or it notices a dead proxy only after hours.
Loading uses one connection for each host in `PGHOST`, so list each proxy several times.
