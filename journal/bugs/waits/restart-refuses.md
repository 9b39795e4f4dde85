# `turntable faults --faults replace:all` fails on busy cores

**Open.** Seed 1 ran with 13 nodes and the default clients on five cores. The check counted 47 errors in 65,317 operations, and one wait of 10.4 s. It found no wrong answer.

| Errors | Cause |
| --- | --- |
| One reader's lost lock | [Fixed](../transactions/reader-lost-lock.md) |
| Most: refusals under `SERIALIZABLE` | No doing of the restart: they came before and after it too. The workload reads a dial by `k + 0 = ?`, which conflicts with any row, and each had a rival that committed on the other dial. The check excuses only a change to a value that was seen. |
| The rest, and the wait | All fell within 15 s, in which writes nearly stopped while reads and flips went on. Two new engine nodes logged that they fell behind, as a blob node restarted and the next zone began to rehearse. |

Teaching the check about that scan was tried, and turned down in review as a wider excuse. So the command cannot pass until reads are tracked through such conditions.

The stall is not traced to the end. Each table flipped three or four times a second, and the refusals name retries. Attempts that take longer than the time between flips would explain it, as on a [slow proxy](slow-proxy-chases-flips.md).
By reading, two things could add to it. Each release is forwarded once for every flip that its transaction has lived through. And `TableWriters.awaitReady` misses a writer that is asked for its locks before it has them, so a forwarded word could be lost.

Two records of an independent check on five cores were also read. With `replace`, about four in five of its 44 refusals, and its one `08007`, ended in the first 51 s, before any engine node or proxy was replaced. Nearly all were payments that queued for one row,
while the median probe took 0.1 to 0.45 s. Without faults, all eight refusals began in the first five seconds, in the same queue. Those are `cold-cluster`.

Found by: a developer's fault run, and a model tester of the promises.
