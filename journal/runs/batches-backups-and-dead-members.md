# Batches, restores to a time and dead members, on record

Four promises had tests, but no recorded traffic on separate processes: that a batch answers as a statement does alone, that a change holds on every path, that a restore to a time is exact,
and that a restart after a long death needs no person. `testing/promises` now records and judges them. All runs are single runs of d6314d952, with the whole cluster and the clients on four cores and no rehearsal.
**No promise was broken.**

## Batches

| Seconds, seed | Statements in batches | Faults | Flips | Changes of rights and definitions | Timeouts of 3 ms |
| --- | --- | --- | --- | --- | --- |
| 60, 1 | 59,367 (82%) | 8 | 186 | 73 | Not yet in the workload |
| 150, 2 | 139,850 (80%) | 23 | 438 | 173 | 6,258 |
| 90, 3 | 83,453 (79%) | 12 | 270 | 107 | 4,334 |

That is about 1,000 statements a second, so most rounds were small. In the ten calm seconds at the end, each role's calls and rows in `pg_stat_statements` were exactly those that it had been answered.

Two throwaway scripts tried what the code suggested:

- A decision serves all similar tables. So six statements were learned on a plain table, and sent to it or its twin after one of 40 changes, such as a trigger, row security, a foreign key or a shadowing name.
  Answers, errors and rows equalled those of a session that takes the general path. Two of the changes are not supported, two failed on the rows in some variants, and some variants had not reached a batch before the change.
- A proxy was frozen while a right was revoked, or its table was put under verification, and got a batched statement as it woke. All 64 took the general path, and the 32 after a revoke got `42501`.
  In four of them no definition had changed for 11 seconds, so that an early write rests on that alone.

A real quarantine is not on record, since no user can cause drift. Verification changes the same catalog entry, and is the nearest thing.

## Backups

| Seconds, seed | Faults | Commits | Lost with the cluster | Restores to a time | Reported positions restored |
| --- | --- | --- | --- | --- | --- |
| 60, 1 | 10 | 20,624 | 38, the last 0.08 s | 3 | 9 |
| 90, 2 | 13 | 30,048 | 24, the last 0.08 s | 3 | 9 |

Each restore to a time equalled what `turntable.as_of` had shown. It lacked no commit that was acknowledged before its time, and had none that began after it. Neither backup had a gap. The destination was a directory, and never slow or away.

## Dead members

Each was dead for 120 seconds, and then both others restarted in turn. The times run from when the last process existed, so they include the start of its JVM.

| Seed | Dead | Stall at the death | Service after `SIGKILL` | After `SIGTERM` |
| --- | --- | --- | --- | --- |
| 1 | A member | 0.3 s | 3.1 s | 1.7 s |
| 2 | A zone | 0.3 s | 6.3 s | 2.9 s |
| 4 | A zone | 0.2 s | 5.0 s | 3.6 s |

All are within 10 seconds, and only one within 2. No commit was lost. The whole stalls were 4 to 5 seconds for a member and 12 to 27 for a zone, which adds the time to stop its nodes and to launch four or five JVMs on four cores.

## The checker's own faults

All 42 planted violations are caught. Two mistakes were found on the way:

- The reads after a flip were first compared by each engine's total. A stale read after a flip to B and another after a flip back would have cancelled out. Each read's text now names the engine that should run it.
- `set -= dict.keys()` copies the set, which made judging 60,000 commits take 100 seconds. It now takes 2.
