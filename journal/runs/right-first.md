# Checks after the known wrong answers were closed

## The main job

Each release ran three times, by turns, on a quiet machine of 32 cores: 2,000 tables, 9,000 connections and 2,500 statements/s (`testing/benchmarks/turntable.sh main`). No answer was wrong, and none was refused.

| In ms | a4f7e0ac | 2576a1d4 |
| --- | --- | --- |
| Short p99 during the move | 6.09; 6.46; 5.92 | 6.43; 6.20; 6.53 |
| The same within a second of a flip | 9.23; 9.76; 8.76 | 9.12; 8.84; 9.62 |
| Cores in use, with the generator | 5.8; 5.8; 5.4 | 5.8; 5.7; 6.2 |

The ranges overlap, so [routes](../decisions/routes.md) neither gained nor cost anything that these runs can show.

Untidy payments have no such timing yet. On a few cores of an overloaded machine they made about 10 a second, with right answers. Under `SERIALIZABLE` two such runs left over a hundred payments unserved.

## The promise check

All ran on 060c2d3b, which has the last fix, on eight cores each with `--pace 0.5`.

| Seed | Faults | Seconds | Verdict |
| --- | --- | --- | --- |
| 130101 | The usual | 300 | Held |
| 130102 | `replace` | 180 | Held |
| 130103 | None | 120 | Held |
| 130104 | `stop,restart` | 180 | **P143 broken twice** |
| 130105 | `zones` | 180 | Held |

Both errors met a transaction that had been open for over two minutes, and neither lost data or gave a wrong answer.

- An engine node was asked to stop under a cursor, and ended after 60 s. The cursor went on with the rows that its proxy held, and then got `40001`.
- A stopping proxy ended a session of the shared port with `57P01`, just after its transaction of 143 s had committed. It had not been moved.

a4f7e0ac held on that seed, but its faults came ten seconds sooner. Its engine node also ended after 60 s, and the proxy's stop then cut the same cursor off two fetches earlier, which the check allows.
So these are probably older limits that depend on timing. That was not proved, and neither is fixed.

## What model testers found

| Subject | Find | Outcome |
| --- | --- | --- |
| Dead members | Two old disks from before the group grew recovered alone, and gave stale answers | Fixed [at the second try](../decisions/dead-members.md#a-group-that-has-grown). The tester's script then found no service from them. |
| Values given back | A failed `RETURN QUERY` gave a sequence value twice; so could an error that depends on `random()` | Fixed |
| Stored hashes | An upgraded writer read its whole table before its first insert | [Taken back](../bugs/waits/long-loops-in-the-kernel.md) |
| Grouping keys | A false drift report during an upgrade | [Open](../bugs/move/false-drift-in-upgrade.md) |
| Locks on names | After an engine's crash, another's schema change ends a holder of an advisory lock | Documented. Names need a lock table of their own. |
| The Parquet reader | A missing default, a misread partition value, a refused decimal, a file that killed a proxy, and one that ignored a time-out | Fixed; the partition value is refused by name |

The first full run of CI found that a `COPY` with no columns stored no rows. Whether a client supplies a write's rows had been judged by their columns.
The second, on 2576a1d4, took 882 s and failed one test: `CarriedStateTest` had not been told of a new field, which is empty whenever a session can move.

## Not checked

- Of the shared cases, 39 ran and held: the console's, those of the dashboards' bugs, and the older ones on paths and pieces. The two on dead members held before the last change to recoveries.
- The whole replay, the demo and the full 40,000 tables were not run.
- The test edits of d4506ed4 expect a restarted majority to wait. A second reader checked them later, and found that only `AbsenceTest` is sure to cover that case.
- A second reader judged that tests in virtual time no longer count computation against their limits, and that `RenameRacesTest` no longer commits two rivals, as proxies of a4f7e0ac still can.
- `reference/cases.txt` lacks the newest cases, so they need PostgreSQL 15.20 itself.
