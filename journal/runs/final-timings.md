# Final timings

Each comparison had a virtual machine of 32 AMD EPYC cores to itself. The two builds ran in turn, three times each, with the newer one's scripts and generator. Cells give every run, in order.
No run of the main job or of payments had a wrong answer, a refusal or an unserved statement.

## The main job, at a tenth of its size

These runs had 4,000 tables, 9,000 connections and 2,500 statements/s. They warmed up for only 15 s. Waits are in ms, and during the move unless a row says otherwise.

| | Measure | Release a4f7e0ac | 366353985 | Needed; goal |
| --- | --- | --- | --- | --- |
| | Short p99 before the move | 6.3; 6.0; 6.2 | 6.0; 5.9; 6.1 | |
| M1 | Short p99 | 6.7; 6.2; 6.6 | 5.5; 5.7; 6.0 | |
| M1 | Short p99.9 | 11.0; 10.0; 10.3 | 9.0; 8.7; 9.5 | |
| M1 | p99 of reads | 3.7; 3.5; 3.8 | 2.9; 3.0; 3.2 | 10 |
| M1 | Of writes | 9.7; 8.8; 9.4 | 7.8; 7.6; 8.4 | 25 |
| M1 | Of dashboards | 5.5; 4.9; 5.2 | 4.6; 4.6; 4.7 | 100 |
| M2 | Within 1 s of their table's flip, p99 | 9.8; 8.8; 9.8 | 8.1; 8.0; 8.1 | 50; 1.1 times M1 |
| M2 | The worst of those | 26; 21; 28 | 20; 31; 20 | 1,000; 25 |
| M3 | Short p99 during / before | 1.06; 1.05; 1.05 | 0.92; 0.96; 0.99 | 1.5; 1.1 |
| M6 | The move, s | 23.3; 23.3; 23.3 | **57.6; 57.7; 58.2** | 600; 40, at full size |
| M7 | Cores that the nodes kept busy | 5.8; 5.4; 5.6 | 4.8; 4.7; 5.1 | PostgreSQL's; half |
| | A proxy's most resident memory, GB | 3.6; 3.1; 3.1 | **4.2; 4.2; 4.6** | |
| | Cores that the host withheld | 0.14; 0.04; 0.02 | 0.03; 0.03; 0.01 | |

The p99 during the move is 14% lower, and **the move takes 2.5 times as long**, because it is now [paced](../decisions/pace-of-a-move.md).
A longer move spreads the same work over more seconds, and gives the nodes longer to warm up. So part of the gain in waits and cores may come from that alone.
The short warm-up also raises the p99 before the move, so **these runs do not show that M3 is met**.

    SIZE="--tables 4000 --rows 1000000" WARM_UP=15 testing/benchmarks/turntable.sh main

## Untidy payments (W5)

Payments went in one piece, with 1 ms on every link. After 22 s of warm-up, each rate was timed for 5 s with nothing moving, and then for 7 s through flips. The host withheld a tenth of a core at most.

| Offered | Measure | d6314d952 | ebd30101a |
| --- | --- | --- | --- |
| 2,500/s | Commits a second, nothing moving | 1,509; 1,354; 1,449 | 1,763; 1,763; 1,744 |
| | Through flips | 1,174; 958; 1,021 | 1,463; 1,327; 1,472 |
| | p99 through flips, s | 10.2; 12.8; 11.8 | 5.7; 7.6; 6.5 |
| 1,200/s | p99 with nothing moving, ms | 170; 146; 132 | 107; 254; 120 |
| | Commits a second through flips | 936; 634; 669 | 1,027; 893; 896 |
| | p99 through flips, s | 2.1; 3.8; 4.0 | 1.2; 2.3; 2.0 |

At 2,500/s the newer build commits 22% more with nothing moving, and 43% more through flips. **W5 is missed:** it needs 2,500 a second with a p99 of 50 ms.
Neither build kept up with 1,200/s through flips. That step came first, so it met a cold engine B. The flips at 2,500/s began with a backlog.
PostgreSQL with two standbys, 16 connections and no pooler committed 375 a second in one run, offered 1,000.

    WARM_UP=22 BEFORE=5 DURING=7 testing/benchmarks/payments.sh turntable piece:1200 piece:2500

## The busiest row

These runs had 60 clients and a round trip of 6 ms, for 6 s on a cold cluster. One run of each build met its time limit after it had printed its figures.

| Transactions a second | d6314d952 | ebd30101a |
| --- | --- | --- |
| All | 116; 101; 117 | 182; 190; 232 |
| Of those, transfers | 37; 34; 36 | 66; 64; 72 |

    TURNTABLE_REHEARSAL_SECONDS=0 DURING=6 testing/benchmarks/busy-row.sh 60

## Not measured

These builds were not timed at the full 40,000 tables, nor at a higher rate. The one run of the main job on PostgreSQL was cut off after 46 s, before its report, so M1 and M7 have no ratio to it.
Fixes to the busy row's locks followed ebd30101a, and payments were not timed again with them.
