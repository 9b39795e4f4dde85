# Real applications, and the way in

Everything here shared three cores of a crowded machine: the cluster, PostgreSQL and the clients. So rates are floors, and each is from one run.

## Following a live PostgreSQL

pgbench's usual transaction, pipelined, at scale 10. A backlog is 100,000 transactions written while the subscription was disabled.
Lag is `lag_seconds`, read four times a second for 30 s. Processor time is that of all nodes together, idle work included.

| Source, cluster, engine | Backlog applied each second: first, second | Processor time for each, in the second | Lag at 5,000/s: median, longest | Pause at a cutover under 5,000/s |
| --- | --- | --- | --- | --- |
| PostgreSQL 15, one node of each role, A | 11,000; 17,200 | 95 µs | 0.18 s; 0.43 s | |
| The same, B | 15,800; 19,200 | 75 µs | 0.15 s; 0.63 s | 0.35 s |
| PostgreSQL 18.6, default cluster, A | 10,100; 13,200 | 122 µs | 0.25 s; 0.52 s | 1.5 s with 300 sequences, in a later run |

The source itself, without `fsync`, wrote 10,000 to 13,500 a second. [What was changed](../decisions/subscriptions.md#speed) to get there.

On each version, a default cluster was also copied to, followed at 1,000 a second, compared, cut over and moved to B, while nodes were killed in turn.
There were 4 kills in the first run and 10 in the second, which covered every role. None happened to fall in a comparison or a cutover.
All 29 audits of the four tables' sums balanced, and each table ended with the source's rows. The lag reached 13 s once, just after the copy. Both pauses were 0.8 s.

The finished code ran the same on PostgreSQL 15 at 5,000 a second, with 9 kills that covered every role. Two fell in the cutover command, one of them the catalog's leader.
The lag's median was 0.48 s and its longest 7.5 s, and the pause was 4.5 s. All 17 audits balanced, and the rows matched.

Two more runs killed nodes just as the source's writers were ended. With the controller killed, the command failed, and a second one finished the cutover.
It did not say that the source was read-only by then; now it does. With both nodes of A killed, the pause was 9.1 s, their restart included. Sums and counts matched both times.

## Applications

All four ran at once on one small cluster: on A, through one migration, and then with A stopped. No drift was found.

| Application | Work | Check |
| --- | --- | --- |
| pgledger | 963 transfers, 438 with A off | Exactly the acknowledged transfers exist. Each entry follows from the one before, and 128 audits balanced. |
| pg-boss | 224 jobs, a tenth of them failing | Each ran once, or twice if it failed, and all 23 reached the dead-letter queue. |
| Active Record 6.1, with a migration, locks and savepoints | 482 transfers | Balances, entries and counter caches agree. |
| sysbench-tpcc under `SERIALIZABLE`, one warehouse | 1,389 transactions, and 396 more that were tried again | Its ten checks passed. |

The first three met no error. Their drivers and checks were written for this run; their projects' own test suites were not run.
The dry run listed each function of pgcrypto as having a syntax error, which is fixed.

The commands of `docs/first-move.md` and `docs/past.md` were cut from the pages and run. The dry run named a planted `DISTINCT ON` (64 ms on B, 12 on A) before its table moved.
A `DELETE` of 99,960 rows and then a `DROP TABLE` were undone with A off, and the table's checksum was the same each time.

## PostgreSQL's regression scripts

| Share of statements with the same answer | A | B |
| --- | --- | --- |
| Before, of 18,484 | 80.3% | 79.8% |
| After aggregates, `DROP OWNED` and a few functions | 80.9% | 80.9% |
| The same with `plpgsql` and `triggers`, of 20,413 | 81.6% | 81.6% |

Composite columns came later. B's lower share had looked like a gap in the rewriter, and was not. B runs second, and since `DROP OWNED` was refused, a role outlived A's run and upset the script `privileges`.

64 statements still give other rows. They show plans, catalogs or storage details, or depend on the order of ties. Two draw from a sequence that refused statements did not advance.
Eleven sort ties differently, and eight are accepted where PostgreSQL fails. [The wrong answers](../bugs/statements/records-from-functions.md) were fixed.

## Public schemas

Of seven payment schemas, those of Hyperswitch, Kill Bill, River, pgledger and Formance restore whole. Lago stops at one exclusion constraint, and Pagila at one `tsvector` column.
Neither was attempted: the first needs ranges and a new kind of lock, and the second PostgreSQL's whole text parser, because a trigger fills the column.

Of four schemas that had never been tried, Blnk's and Cala's restore whole. Graphile Worker's stops twice at `ALTER ATTRIBUTE`, and OpenMeter's twice at a sequence that cycles.
