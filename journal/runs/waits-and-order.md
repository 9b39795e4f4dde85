# Checks of the third set of fixes

Before them, on 7e5e46ba, the demo passed, and so did one promise check (100 s, seed 92201, a quiet machine).

## What they cost

Each figure is the median and range of three runs in turn with fd38b102, on 32 cores. The main job timed aca79f2c, and is in [the manual](../../docs/performance.md). Payments timed 19f258fb.

| 2,500 payments a second | fd38b102 | 19f258fb |
| --- | --- | --- |
| p99 in ms, nothing moving | 11.3 (9.9 to 15.4) | 11.9 (10.7 to 12.6) |
| p99 in ms through flips | 52 (48 to 55) | 71 (47 to 72) |
| Cores | 7.2 (7.0 to 7.2) | 7.7 (7.5 to 7.7) |

PostgreSQL's order of calls costs stored code much. These are single runs on a machine with two or three times as much work as cores.

| Work | Before | After |
| --- | --- | --- |
| A loop over 3,000 draws | 0.1 s | 3.5 to 14 s |
| Ten loops over 100,000 rows, filtered by a setting | 2.3 s | 8.8 s |
| A trigger that draws | | 2 to 6 ms a row |
| A cascade that fires triggers | | 4 to 7 ms a parent |

## The promise check

A model tester ran it on 7e5e46ba at 0.4 to 0.7 of the usual pace, mostly with two relays. It judged 93 promises, and no run lost a write. [Other runs](waits-on-five-cores.md) followed the fixes to waits.

| Seed | Faults | Broken |
| --- | --- | --- |
| 94101 | The usual, with the first loads | A read of the blockers waited 16 s |
| 94102, 94103 | Slow, reset and one-way links, behind a load balancer | None |
| 94104 | Clock jumps, suspends and kills | Six `22023` from a proxy whose clock was behind |
| 94105 | Zones, kills and an empty disk | None |
| 94106 | `replace` | `restart` failed with relays, which is fixed. One serial value was skipped. |
| 94107 | Clocks and links | Abandoned, and not judged |
| 94108 | Clocks, suspends and slow links | None |

Seven jobs of 40 minutes spanned 35 flips and gave the right rows. Under load, a cluster of fd38b102 went to 90cf952c, back and there again with no error in 17,965 transactions.
On d3e54dc9 the first 116 of the known bugs' cases held, and the run was then stopped.

## Tests that failed

| Test | Verdict |
| --- | --- |
| `CatalogNodeTest`, a chain through a leader's death | A bug, fixed by d3e54dc9 on an inferred cause |
| `SerializableTest`, a stream of writes | [A bug](../bugs/waits/procedure-runs-out-of-time.md), fixed on an inferred cause |
| `CarriedStateTest` | A new field that need not move |
| The round trips | [One seed decided](../bugs/checks/spread-queue-by-seed.md) |

A model reviewer found three changes less strict. A raised time limit and a removed test were put back. `WideLoads` still lacks two wide loaders, and does not assert that its commits meet.

## Not checked

- Model testers found seven regressions in these fixes. No tester has tried what mended them, nor the fixes to Spark.
- With engine B down, three reads of the move's views at once waited up to 20 s. That was before 6149db55, and was not run again.
- The whole replay was not run again, and 21 lines are still left out of it.

## Leads

- `SCROLL` and `WITH HOLD` cursors accept `FOR UPDATE`. An out-of-range parameter under `coalesce` passes if no row matches.
- After a step back to fd38b102, a new view over a function with a row among its outputs gave other columns.
- Overlapping updates that change keys got `40P01`, and were not compared with PostgreSQL.
- `needs_engine_a` took minutes with two drift reports open. After an election, a limp can be judged by a node's old process.
- An update that waits through a flip draws again. Sequelize's `describeTable` needs `pg_statio_all_tables`.
