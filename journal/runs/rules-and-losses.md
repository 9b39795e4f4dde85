# Checks of the second set of fixes

## What they cost

These are closed loops on a quiet machine with 32 cores, in turn with fd38b102, three runs each. They timed 0b443472, so later fixes are not in them. The main job and payments were not timed.

| Transactions a second, median and range | fd38b102 | 0b443472 |
| --- | --- | --- |
| Key reads | 138,400 (134,700 to 147,000) | 139,400 (136,500 to 142,100) |
| Inserts | 41,200 (37,800 to 43,400) | 43,100 (40,500 to 43,200) |
| TPC-B | 3,440 (3,150 to 3,560) | 3,360 (3,280 to 3,640) |
| TPC-B as a pipeline | 8,290 (8,150 to 8,830) | 8,400 (8,130 to 9,180) |

    STEP_SECONDS=5 testing/benchmarks/writes.sh turntable -- key:128 insert:200 tpcb:64 piped-tpcb:64

## The promise check

A model tester ran it on 2437e8ae, on five cores of a busy machine. About 360,000 operations showed no lost write and no wrong row. Six runs of eight broke other promises.

| Seed | Faults | Broken |
| --- | --- | --- |
| 91101 | The usual | Seven waits of 10 to 15 s |
| 91102 | The usual, with the first loads | `node start` returned early, which is fixed |
| 91103 | `stop,restart` | Mostly the same, and 19 early refusals |
| 91104 | `replace` | 44 refusals, one `08007`, a wait of 13.8 s and a gap in a sequence |
| 91105 | `zones` | Two early waits, of up to 11.9 s |
| 91106 | `none` | Eight early refusals, and waits of up to 12.4 s |
| 91107 | The usual, with clocks 300 s off | None |
| 91108 | `storm,kill,freeze,old-disk` | None |

## Tests that failed

The whole CI ran on 0b443472 at five times as much work as cores.

| Test | Verdict |
| --- | --- |
| `IsolationTest` | [A bug](../bugs/waits/pause-passed-for-a-cut.md), fixed |
| `SubscriptionCutoverTest` | [A race in the test](../bugs/checks/poll-ended-by-cutover.md) |
| The drills and round trips | Out of time. Run again, one drill showed a real stall, which is fixed. One count was back at the release's 2.0, and one mean had fallen from 22.8 to 22.3. |
| `limits-in-handlers`, once in another run | `WHEN OTHERS` missed endless recursion. Threads now have twice the stack, but that cause is not proved. |
| A seed's replay, in a draft | Its fingerprint differed twice while `template1` shifted the ids. The cause was not found. |
| `SystemViewsTest`, in the second whole run | Its stand-in has no database name, which a new column read. Fixed. |

Model testers, as second readers, accepted the changes to the simulated clients, the round trips, two subscription tests, the cutover's poll and `CopiedClusterTest`.

## The upgrade

Under load, a cluster of fd38b102 went to a017a427, back, there again, and was finalised. None of 63,868 statements failed.

## Not checked

- The fix for rows that move between partitions during an upgrade has no test. Most tests of old and copied disks were not seen to fail.
- No tester has tried the fixes that followed the last testers' finds.
- The tests of `REINDEX`'s lock, of missing extension functions, of the rest of B195 and of six small fixes in stored code were not seen to fail.

## Leads

- Spark's adaptive execution may drop a top-N `LIMIT`, and a lasting Spark failure may become endless `40001`.
- A subscription with changed keys and deletes from a table without a key fell minutes behind at 17 transactions a second.
- Replayed interleavings: seeds 851 and 856 give `0A000`, and 404 took a late snapshot before the last fixes.
- `to_regclass` misses a table that its statement's function made, and a guard over a correlated `INTERSECT` gives `22012`.
- `SqlRunner` may still repeat checks that `Refusals` has.
- A restore of 270 `NOT VALID` checks did not end in 150 s. Since such a check [reads no rows](../bugs/definitions/unvalidated-check-ran.md), adding 270 to a table of 50,000 rows took 13 s on three cores.
- The design review's six leads, and most of those on Spark and stored code, have not been tried.
