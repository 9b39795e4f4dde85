# Checks of the last set of fixes

CI refused c83e3110 for two tests that failed by chance. Both had causes in the product: `up` returned before Spark had an executor, and [a wave went by an old fleet](../bugs/move/wave-by-an-old-fleet.md).

## What the fixes cost

d6b83248 was timed in turn with fd38b102, and [the manual](../../docs/performance.md) has the figures. The main job passed three times. Only TPC-B is measurably slower, by 4%.
The host starved four of the six runs of payments. One of ours failed, as a move halted for a slow B, and one of fd38b102 left 14 unserved. The round used about 58 core-hours.
The cluster's version is now 6, so the upgrade ends with `upgrade finalize`.

## The promise check

A model tester ran it on c83e3110, with further workloads, on six cores at a lower pace. No run lost a row. Only the first two restored a backup.

| Seed | Faults | Verdict |
| --- | --- | --- |
| 101001, 101002 | The usual; the second with the first loads, relays and jumping clocks | Held |
| 101003 | None | P63, which the tester traced to its own `pg_terminate_backend` |
| 101004 | `stop,restart` | P143, which the tester traced to the recorder's blaming the wrong session |
| 101005 | Storms, freezes and cut links | P62, which the tester traced to its own bad cast |
| 101006 to 101009 | Zones; `replace`; kills and storms; kills with five members | Held |

An upgrade from fd38b102 to d6b83248 under load, back, again and finalised lost nothing. 292 new seeds of the simulation broke no promise.
Of the shared cases, 70 held on c83e3110 and 92 others on d6b83248. Four of Spark's held, `outage_bars_a_shape` passed a shortened limit of 200 s, and seven were not run.
The steps of first-move.md held from the archive, against PostgreSQL 15.20 and 18.6.

## Tests that failed

| Run | Failures |
| --- | --- |
| CI on bec390c9, 21 minutes beside other work | A lint warning, [a command sent to a frozen controller](../bugs/subscriptions/command-to-a-frozen-controller.md), and [a wrong trap](../bugs/checks/lost-answer-trap.md) |
| The newest fault tests, three times on overloaded cores | [`catalog add` and `backup`](../bugs/storage/commands-on-a-busy-machine.md) |
| CI on ab9c79de, stopped early | A lint warning, and two new fields that `CarriedStateTest` lacked. `ScriptsTest`, `InterleavingsTest`, `GeneratedViewsTest`, `LargeWritesTest` and `MigrationTest` each had a refusal. In `FaultsTest` one cluster stalled for 34 s, and a login to the other timed out. Four drills ran out of real time. |

In that last run the host withheld a third of the processor time when it was measured, and shared cases ran on the cores that CI keeps quiet. Its eleven timing failures were not traced further. The simulation now runs after the other jobs; no limit was changed.
CI on ace41d19 was stopped early too, with a fifth of the processor time withheld and two clusters left from the run before. It failed on that lint warning, both of `FaultsTest`, one of `MigrationTest` and the four drills. A regression is not ruled out.
A model reviewer found one changed test weaker, the wrong trap's, which now repeats its write until an answer is held. No one has read that repair, or [the trace of the round trips](../bugs/checks/raised-round-trips.md).

## Not checked

- No full CI had passed when this was written. The promise check was not repeated after the last fix, and the demo was not run in a fresh clone.
- No tester has tried what came after d6b83248: Spark's draws, long prepared statements, the repairs of three regressions in grouping keys, and the two commands.
- The whole replay, the recording of PostgreSQL's answers, and the shared cases of earlier releases were not run.
- Not seen to fail: `AttendanceTest`, `ElectionsTest`, `SilentProxyTest` in its final form, and the tests of `catalog remove`, a frozen proxy's commands and a proxy's hung disk. A foreground `up` with a missing executor has no test.

## Leads

- With mixed versions these cases differed: `single-calls` 7, `statement-frames` 8, `rows-before-failure` 11, `waiting-rows` 5 and `bound-calls` 4, which gave `XX000`.
- `t a JOIN t b USING (v) WHERE nextval('s') = 2 * a.id - 1` and `PARTITION BY b` beside the key `b = true` have since been reproduced: see [`draws-in-joins`](../bugs/statements/draws-in-joins.md) and [`key-synonyms`](../bugs/statements/grouping-key-forms.md).
- `ON UPDATE CASCADE` with triggers took 10 to 21 s for 300 parents. A subscription fell behind at 700 changes a second to a table with no key.
- A command can lose a healthy connection if its probes meet another, frozen proxy for a minute.
