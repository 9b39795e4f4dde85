# `restart` refused statements on busy cores (B249)

Found by: a developer's fault run, and a model tester of the promises.

**Showed.** `turntable faults --faults replace:all` ran with seed 1, 13 nodes and the default clients on five cores. It counted 47 errors in 65,317 operations, and one wait of 10.4 s. It found no wrong answer.

| Errors | Cause |
| --- | --- |
| One reader's lost lock | [Fixed](../transactions/reader-lost-lock.md) |
| Most: refusals under `SERIALIZABLE` | No doing of the restart. A read by `k + 0 = ?` conflicted with any row. Changed rows are now tested against the condition. Teaching the check about that scan had been turned down, as a wider excuse. |
| The rest, and the wait | All fell within 15 s, in which writes nearly stopped while each table flipped three or four times a second. Two new engine nodes logged that they fell behind. |

That stall did not come again, so its cause is not proved. One suspect was real, and is fixed: [a release could be lost between two flips](release-between-flips.md).
The other remains: each release is forwarded once for every flip that its transaction has lived through.

The command [now passes](../../runs/waits-on-five-cores.md). Orders still stood for about 5 s three times in one run, which was not traced.

The promise check's refusals during a restart are payments that queue for one row while the machine is full. Those are `cold-cluster`.

**Test.** `FaultsTest.aRestartShowsToNoClient` replaces one node of each kind under load.
