# The figures of the first runs on many machines

The manual once gave these. They are of earlier releases, and the higher rates relied on merged increments, which are gone.

## Measured

These are single runs on shared virtual machines whose speeds differ by up to a factor of two, with TLS and every answer checked. Traffic
passed through a tunnel that uses each machine's own cores. Ledgerline had 40,000 tables with a tenth of the rows (table *i* has 1,000,000 / *i*).

### Machines of 8 cores

Proxies and engine nodes had 8 cores and the default options. Beside them were three catalog members of 4 cores, three blob nodes of one, a
controller, and two to six generators. There were no relays and no long jobs, and clients connected straight to the proxies. The round trip was
about 2 ms when idle and 4 to 8 ms under load. The seed was 1, and transfers picked their second table from all 40,000.

| Proxies, engine A + B; their cores | Busy rows shared | Statements/s | Short reads, p50 / p99 ms | Short writes | Timed | Meanwhile |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 2 + 2; 56 | Yes | 45,000 | 14 / 33 | 25 / 69 | 15 s | Moving |
| | Yes | 55,000 | 18 / 39 | 29 / 80 | 10 s | Moving |
| 8, 5 + 5; 144 | No | 25,000 | 6 / 16 | 15 / 41 | 60 s | A whole move, and an engine B node killed in it |
| | Yes | **80,000** | 17 / 46 | 35 / 96 | 60 s | The same |
| | Yes | 100,000 | 22 / 58 | 41 / 121 | 60 s | The same |
| 7, 6 + 6; 152 | Yes | 120,000 | 31 / 80 | 51 / 163 | 15 s | Moving, with an engine B node dead |
| | Yes | 140,000 | 450 / 1,200 | 490 / 1,200 | 15 s | The end of that move; the queue then drained |
| | Yes | 160,000 | 49 / 520 | 80 / 560 | 13 s | All on five nodes of B |

No answer was wrong, no write was lost, nothing was refused, and every generator finished its audit. A move to B took 48 to 60 s. The kill cost a
statement at most 0.4 s up to 100,000/s. Moving back takes 2 s, and at 55,000/s on 56 cores it made statements wait for up to 2.2 s.

The runs with shared rows were made on the previous release with `merge_increments`, which has no effect now. They show what the machines carry if no row is the limit.
With ordinary locks, 25,000/s was the only rate tried on 144 cores. On 56 cores, writes to the busiest rows waited for seconds from 25,000/s on.

| Target | Needed | Goal | Measured |
| --- | --- | --- | --- |
| S5: the rate on machines of 8 cores through a move and a node's death, at a p99 of 50 ms for reads and 100 ms for writes | 250,000/s | 2,000,000/s | **Missed:** 25,000/s, or 80,000/s with shared rows, on the most machines that could be had |
| S5: the rate for each core, against a cluster a tenth the size | 70% | 90% | **Missed:** 57% at only 2.6 times the size (560/s against 980/s, the smaller with no death) |

[The journal](large-machines.md) has the traces.

### One node at fault

The cluster of 56 cores with two relays, at 27,500/s, which is half of what it held. Busy rows were shared, and half of the tables were on each engine. Each of two generators had an HAProxy
on its own machine. Faults lasted 5 to 8 s and came about 12 s apart. Each figure is the longest wait of a short statement, retries included, in seconds, for one
or two faults. With no fault it was 0.1.

| Node | Killed | Frozen | Cut off | 100 ms of delay and 20% loss |
| --- | --- | --- | --- | --- |
| Catalog leader | 0.3 | 1.3 | 1.4 | 2.0 |
| Catalog follower | 0.4 | 0.1 | 0.2 | 0.1 |
| Relay | 0.3 | 0.8 | 0.7 | 2.1 |
| Engine A | 0.4, but **28 once it had restarted** | 1.3 | 1.2 | **9.3** |
| Engine B | Hidden by that stall | 1.3 | 1.2 | 1.3 |
| Blob | 0.1 | 0.1 | 0.1 | 0.1 |
| Controller | 0.1 | 0.1 | 0.2 | 0.2 |
| Proxy; in the first three cases its clients lose their connections | 1.8 | Hidden by that stall | **11** | 3.9; a dashboard or catalog query **6.4** |

None of 14.5 million statements was wrong, and no write was lost. 2,734 were refused and sent again, and 2,945 lost their connections.
**F2 was missed:** it needs 2 s after a kill, 5 s otherwise, and never over 10 s. In these runs a node that restarted took all its tables at once, not [in waves](../../docs/operate/restarts.md#restart-every-node).

### Machines of one core

These runs are of release 0.1.0, through HAProxy, with a round trip of at least 2 ms.

| Machines | Load generators, 8 cores | Catalog members | Relays | Proxies | Engine A + B | Blob | Connections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 1 | 3 of 4 cores | 2 | 6 | 7 + 7 | 3 | 270 |
| 100 | 2 | 5 of 8 cores | 4 | 20 | 31 + 31 | 6 | 900 |
| 1,000 | 10, and one to record a history | 5 of 8 cores | 40 | 200 | 340 + 340 | 63 | 9,000 |

The controller had 2 or 4 cores. All others had one core and 4 GiB. Each row below lasted 20 to 35 s unless it says otherwise.

| Machines | Statements/s | Short reads, p50 / p99 ms | Short writes | Meanwhile |
| --- | --- | --- | --- | --- |
| 30 | 750 | 13 / 53 | 25 / 96 | Just restarted |
| 30 | 1,500 | 12 / 36 | 22 / 68 | |
| 30 | 3,000 | 13 / 44 | 23 / 78 | |
| 30 | 6,000 | 13 / 44 | 24 / 76 | The highest rate tried |
| 100 | 2,500 | 14 / 53 | 26 / 93 | 130 s with five moves of every table and the faults below |
| 100 | 5,000 | 12 / 34 | 24 / 63 | |
| 100 | 7,500 | 17 / 53 | 43 / 125 | |
| 1,000 | 10,000 | 18 / 67 | 33 / 105 | Moving back and forth, 50 machines down, generators just started |
| 1,000 | 15,000 | 18 / 51 | 34 / 93 | Moving back and forth, 50 machines down |
| 1,000 | 20,000 | 19 / 55 | 37 / 108 | The same |
| 1,000 | 25,000 | not held | not held | Moves and faults. Statements queued behind the hottest two or three tables, and many were never served. |

| Target | Needed | Goal | Measured |
| --- | --- | --- | --- |
| S1: the rate on 1,000 machines with flips and faults, at a p99 of 50 ms for reads and 100 ms for writes | 25,000/s | 250,000/s | **Missed.** No rate met both limits; 15,000/s came within 2 ms, with flips but no new faults. |
| S2: the rate for each machine at 1,000, against 100 | 70% | 90% | **Missed:** about 30% (15/s against 50/s) |

### Faults

On 100 and on 1,000 machines, all tables moved while 5% of the proxies were frozen, another 5% were cut off, the catalog's leader was
killed, and 5% of the machines lost power at once. `turntable faults --observe` recorded a history beside the load.

| | 100 machines | 1,000 machines |
| --- | --- | --- |
| Wrong answers or lost writes | none in 847,000 statements | none in 12 million, over three runs; two of the 30 generators did not finish their audit |
| Recorded history | 17,662 operations, every promise kept | 32,062 operations. Every promise kept but one: a read on a cut-off proxy was refused after 12 s, not 10. A second history, without the cut, kept all. |
| A move to B; back to A | 19 to 26 s; 3 to 6 s | 13 s when calm, 138 s for the first under overload; 5 s |
| All nodes started at once | | 988 of 989 were in the fleet within 25 s, and the last within 65 s |

The 1,000 machines also had faults of their own: at most times, a few lacked links to some of the others.

Those runs showed four defects, which are [described in the journal](thousand-machines.md). The fix for the stalled
flusher ran there. The other three, including the 12 s wait, have run only on one machine.

## Sizing for Ledgerline

| Peak statements/s | Machines | Basis |
| --- | --- | --- |
| 2,500 to 25,000 | One of 32 cores has the processor time; see [performance](../../docs/performance.md). To survive faults, spread the roles over at least five. | Measured on one machine |
| 25,000 | 3 proxies and 2 + 2 engine nodes of 8 cores have the processor time, but only with 8 and 5 + 5 was the round trip short enough for the busiest row | Measured |
| More | A shorter round trip, since the busiest row's rate goes with it | Estimate |
| 55,000, with no busy row | 3 proxies and 2 + 2 engine nodes of 8 cores, and 3 catalog members of 4 | Measured, in a move. At half of that, [some faults](#one-node-at-fault) stalled it for over 5 s. |
| 80,000, with no busy row | 8 proxies, 5 + 5 engine nodes, and the same catalog. Give blob nodes 2 cores: those of one were 90% busy. | Measured, through a move and a death |
| 160,000, with no busy row and a p99 of 0.5 s | 7 proxies and 5 nodes of one engine | Measured; they were 70 to 90% busy |
| 250,000, with no busy row | At least 25 proxies, 16 + 16 engine nodes, and catalog members of 8 cores | Estimate. The p99 on such a network would probably pass 50 ms. |
| 600 TB | 1.8 PB for three copies, such as 60 blob nodes of 40 TB, or [S3](../../docs/operate/storage.md) | Estimate |

