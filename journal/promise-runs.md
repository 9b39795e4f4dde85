# Runs against the promises

[promises.md](promises.md) is the list. These runs were made on one machine, with every node as its own process: three catalog
members, three blob nodes, two nodes of each engine, two proxies and a controller unless the options say otherwise. Seed 1106 has the cluster of
`turntable faults`. Every run is listed, and none was repeated for a better verdict. A seed fixes the faults and each client's
choices, but not their timing.

## The independent check

Its recorder shares no code with the project, and judges 61 of the 98 promises. About 70 clients run on eight cores while tables
flip. Nodes are killed, paused, cut off, or brought back with an old or empty disk.

| Commit | Seed | Options | Operations | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| d5d45e1d, before the fixes | 1101 | 300 s | 182,349 | 47 | **P55 and P59 broken.** 57 held, 2 not exercised |
| d5d45e1d, before the fixes | 1102 | 120 s, `--faults none` | 89,179 | 0 | **P55 broken.** 57 held, 3 not exercised |
| ac1b73b1 | 1103 | 300 s, `--catalogs 5 --relays 2` | 174,704 | 46 | **P55 broken.** 57 held, 3 not exercised |
| 479e2768 | 1104 | 300 s | 173,963 | 35 | **P58, P59 and P60 broken.** 54 held, 4 not exercised (P10, P51, P63, P68) |
| 3f4a10b8 | 1105 | 120 s, `--faults none` | 85,670 | 0 | 58 held, 3 not exercised (P10, P68, P69) |
| 3e7e7b91 | 1106 | `turntable faults --seconds 120 --alter`, the project's own check | 51,296 | 7 | All of its 13 checks held. The longest stall was 4.3 s |
| fb3e501b | 1109 | 300 s, `--catalogs 5 --relays 2` | 165,418 | 19 | **P59 broken.** 57 held, 3 not exercised (P51, P63, P68) |

None of these runs showed a lost write or a wrong answer. What broke:

| Seed | Promise | What was seen |
| --- | --- | --- |
| 1101 to 1103 | P55 | Transfers that took their locks in one order got `40P01`: 15, 8 and 17 times. Seeds 1104 and 1105 had none. |
| 1101 | P59 | 102 statements in one string took 14.2 s and 11.3 s, after every node had been killed and started. |
| 1104 | P58, P59, P60 | A proxy lost one packet in five, while a node of engine B was partly cut off and a blob node restarted. Through that proxy, an `UPDATE` by key took 10.7 s. A pipeline of 100 statements got `40001` after 10.3 s, and `DROP INDEX CONCURRENTLY` after 11.7 s. |
| 1104 | P59 | 100 statements sent together to a cold cluster took 13.5 s and 12.1 s. All blob nodes were paused for the last 5 s of each wait. |
| 1109 | P59 | About 100 statements sent together took 13.5 s and 13.3 s, some 20 s after every node had been killed and started. |

The waits of seed 1104 are not fixed: they are the known issue `many-short-waits`. With no fault at all, statements sent together
took up to 9.6 s (seed 1105).

In seed 1104 one write by key, sent over 2 ms before the `COMMIT` of its row's replacement, changed the new row (note N9; seed 1101
had 15). The recorder cannot tell this from a late arrival.

## The requests behind the known bugs

A second, small recorder sends these while tables flip, and proxies, engine nodes and catalog members are killed or paused. It also
checks that each acknowledged write is there at the end and that no refused one is. It does not judge waits.

| Requests | What must hold |
| --- | --- |
| Writes through a view, while a transaction replaces the view and moves its rows to another table | No row stays behind, and no update misses its row |
| Several writes in one statement, under a `UNIQUE` index | No snapshot has a duplicate |
| A read and then a write of a counter, beside transactions that do so under `LOCK TABLE` | No update is lost |
| A slow `INSERT ... WHERE NOT EXISTS`, beside others under an `EXCLUSIVE` lock | No value is stored twice |
| Making and dropping indexes, tables, views, sequences and columns | An error other than `08007` or a lost connection means no effect |
| `nextval` beside `ALTER SEQUENCE RESTART`, `setval` and rollbacks | No value is committed twice, and `setval` outlives a rollback |
| A counter under `pg_advisory_lock` | No update is lost, and a refused call holds no lock |

| Commit | Seed | Options | Operations | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 15.20, to test the checks | 1 | 12 s | 4,573 | 0 | All held |
| bb3bc28b, to test the checks | 1108 | 50 s, long pauses | 5,352 | 4, and 227 flips | **Broken:** 20 acknowledged inserts missing from the view, 15 statements that missed its row, 82 lost updates beside `LOCK TABLE`, 7 values stored more than once |
| 02b3cd13 | 1107 | 170 s, four cores | 32,554 | 12, and 1,135 flips | All held. No schema change or advisory lock call was refused |
| bacdadcf | 1108 | 130 s, long pauses | 21,271 | 10, and 721 flips | All held, with 16 schema changes and 14 advisory lock calls that got `40001` |

With long pauses, every third fault stops two catalog members or all engine nodes for 9.5 to 12 s.

On bb3bc28b the checks of unique indexes, schema changes, sequences and advisory locks held too. So they were not shown to catch the
old bugs, and their passing says less than that of the other three.

**P52 is broken** in the way of note N6, the known issue `readers-take-no-lock`. Beside `LOCK TABLE`, 635 of 1,236 transactions that
read and then wrote got `40001` in seed 1107, and 294 of 649 in seed 1108. On PostgreSQL none of 180 did.

## Not run

- The independent check on any commit after fb3e501b.
- The 37 promises that its recorder does not judge, except as said above.
