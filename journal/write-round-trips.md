# Fewer round trips for a write

**Problem.** A keyed write took five round trips in sequence, and a transfer ten. The transfer held its first row for eight of them, so on
a busy row every one of those was a limit on the rate.

| | Before | Now |
| --- | --- | --- |
| Keyed write | client, read point, engine, leader, followers | the same without the read point: 4 |
| Each update of a transfer | client, read point, engine | client, engine with the read point beside it: 2 |
| Its `COMMIT` | client, seal, leader, followers | client, leader, followers: 3 |
| A transfer that arrives in one piece | 8 | client, two engines, leader, followers: 5, with one read point for all |

**What a read point did for a keyed write.** Three things, and each needed another guard.

1. *It gave the newest row.* The writer's state under the row's lock is as new, since every commit holds its locks until the writer has it.
   That shows nothing about a row that is missing, or an error. So only a write that changes every row it names is believed. Any other is
   sent again with a read point, and a statement that often is stops trying. Statements with volatile calls never try, as they might run twice.
2. *It confirmed the plan and the rights.* A lone write's commit now requires that no entry has changed since its plan. In a transaction
   that would come too late, so the read point is still taken, at the same time as the write.
3. *It showed that the transaction's other locks were kept.* The same read point still does.

This bends the rule that a write scans at its read point, for statements that scan nothing.

A rejected commit ends its table's chain, and with it every commit behind. So a proxy takes read points for 100 ms after any change of an
entry, and a writer turns away plans older than the newest it has heard of. A writer is never opened from an old target, so the first write
of a table in eight seconds takes its read point as before.

**Sealing.** The seal only compared rows that the transaction had locked all along. Since the catalog checks [the locks](locks.md) themselves,
the writer can seal as it stages, for up to four small statements a table. A flip in between costs one rejected commit and a seal.

**Not built: passing a lock on once its commit is sent.** It would take the commit out of the time that a row is held, about half. But the
next holder then builds on a commit that a flip can reject. That commit has to be sealed again ahead of all who followed it, with the lock in
two hands, and the catalog would need to order commits from different proxies. [Merging increments](merged-increments.md) gains more for
the rows where it matters, and keeps one rule: whoever adds to a row has it alone until that commit is over.

**Wrong guess.** A test that waited for a write without a read point never saw one. pgJDBC parses each plain statement anew, and the Parse
took the read point. A keyed write whose Bind has arrived, and whose types are all declared, now skips that too.

**Measured** with `STEP_SECONDS=3 testing/benchmarks/writes.sh` on a quiet 32-core machine, one run each, in transactions a second. The
clusters were under a minute old and still compiling. The earlier commit polled its sockets and the later one does not, which adds to a lone
client's latency and hides the saved round trips. So this shows where the product stands, and not what this change alone gave.

| Load and clients | PostgreSQL 15 | b2e5a72 | 209fe7a | With [merged increments](merged-increments.md) |
| --- | --- | --- | --- | --- |
| Inserts, 200 | 43,608 | 28,102 | 28,728 | |
| One row, 200 | 1,766 | 6,710 | 5,656 | |
| One row, 8 | | 4,052 | 4,437 | |
| Keyed updates, 1 | | 1,213 | 712 | |
| Transfers, 1 | 1,115 | 615 | 421 | |
| TPC-B, 64 | 5,526 | 1,866 | 2,476 | 1,742, and 3,338 in one piece |
| One pair of rows, 64 | 1,156 | 600 | 423 | 3,978, and 9,239 with 200 clients |
| The same in one piece | 1,922 | 738 | 499 | 4,247 |

Without merging, TPC-B is at 0.45 of PostgreSQL and the pair at 0.37, short of the half that is needed. The pair's row is held for about as long
as a lone transfer takes, so its limit is the wake-ups along those round trips. Merging did not help TPC-B in this run; why was not established.
