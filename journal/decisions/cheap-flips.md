# What a flip costs at the peak

**Problem.** At 40,000 statements/s, a burst of `ALTER TABLE ... SET ENGINE` over 10,000 tables raised the short p99 from about 20 ms to over a second.

**Causes,** found by reading.

1. Each flip commits a record for the audit trail. Any change to the entries moved the read point's `definitionsAt`, so every statement in the fleet
   first fetched the change, and then checked its plan's names again.
2. Those statements queued for one lock. Each woke in turn, and waited for every later fetch that began before its turn.
3. A migration's pace took no notice of its clients.

**Changes.** A flip's record is now *quiet*: it moves no read point, and the one view that shows it fetches it. Statements that wait for a fetch wake together.
A migration stops loading and holds its next wave while the 90th percentile is half as high again as before.

Leaving all records out of `definitionsAt` would have been simpler, but old logs would then replay differently: they have commits that were rejected because of such a record.
Gathering flips into timed batches would have slowed a script that flips one table after another.

## Figures

32 cores, 10,000 tables, 35,000 statements/s, no polling; 44a1a5c0 and 0fef9125 in turn. The first two changes were not timed apart.

| Move | Code | It took | Reads during it, p50 / p99 in ms | Reads before it |
| --- | --- | --- | --- | --- |
| Burst | Before | 27.9 s | 43.5 / 218 | 2.6 / 15 |
| Burst | After | 17.3 s | 13.4 / 118 | 6.9 / 43, still behind from its start |
| Burst | Before | 100 s | 10,445 / 11,485 | 7,918 / 10,461 |
| Burst | After | 51.8 s | 66 / 308 | 501 / 1,715 |
| Migration | Before | 30.9 s | 8.3 / 48.5 | 4.5 / 28 |
| Migration | After | 32.1 s | 5.8 / 37.4 | 3.0 / 18 |

The second pair was overloaded before its move began, and shows little. The pace gained nothing that one run can show: the p99 about doubled either way.

**What is left.** A burst meets a cold engine B, whose compilers took 2.5 to 5.8 cores for its first six seconds. Nothing paces a burst, or a move back to A.
A migration's rehearsal and loading take about three cores, which a machine that is 70% full cannot hide.
