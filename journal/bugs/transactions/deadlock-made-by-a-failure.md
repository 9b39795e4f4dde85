# A deadlock that only a failure had made

**Problem.** The independent check got one `40P01` in five minutes of faults, in a workload whose transactions each take a single lock. Its record was lost.
The same workload alone, under storms on engines and proxies (`run 200 1 --faults storm --loads mutexes --roles engine-a,engine-b,proxy --pace 10`), gave another in 19,354 operations, with the cycle logged.

**Cause.** The link between a proxy and `engine-a-2` was cut, so the proxy gave up its requests there and sent them to `engine-a-1`. Its cancels and releases could not arrive.
`engine-a-2` had granted the lock to *T* and queued *U*. `engine-a-1` granted it to *U* and queued *T*. Both nodes reported truthfully, and the waits did stand at one moment,
which was all that the [last fix](deadlock-of-stale-waits.md) asked for. But *U* was not waiting at all. That the first error had this cause too is likely, and not proven.

A node knows only its own queues. Whether a client is stuck is known to its proxy. Reading the code with that in mind gave these ways to a false cycle:

| Way | Now | Shown by |
| --- | --- | --- |
| A wait that its proxy has given up | The node cancels it, and no client gets an error. | The run above, and `FalseCyclesTest` |
| A lock whose release has not arrived | The node frees it. | `FalseCyclesTest` |
| A lock whose grant never reached the proxy, which asked another writer | `40001` | `FalseCyclesTest` |
| A lock that was taken from a silent proxy, and that a later statement asks for again | `40001` | `FalseCyclesTest` |
| The same at a stand-in. A keyed write fails at the old writer, and runs again under the read point that had confirmed its locks there. | `40001` | `FalseCyclesTest` |
| A reclaim that waits for a leaving holder, and is passed by another | `40001` | Nothing; found by reading |
| A large write behind a reserved row. The reservation's transaction is 0, and so is the companion of a waiter that has none. This needs no failure. | It waits. | `WaitGraphTest` |

| Option | Outcome |
| --- | --- |
| Drop the waits of a writer that has been superseded | Not built. A stand-in is chosen by each proxy, so no node knows that it has been. |
| Have the victim's proxy check its own transaction | Not built. The victim is the newest waiter, and the false wait is usually another's. |
| Have proxies confirm every long wait | Not built. A crowd on one row would pay for it. |
| Free the step of every request that was given up | Rejected. Folding moves earlier locks to its own step, so they would be lost unnoticed. Hence `40001` in the third row. |
| Have proxies confirm the waits of a suspected cycle | Chosen |

The detector names the suspects in its verdicts. Their nodes ask the proxies, with the question that the sweeper asks anyway, and put the answers in their next reports.
All of that travels in new fields of old messages, so a node of the last release takes part as before: its waits count unconfirmed.

A wrong guess: I first took the fifth way for a race of microseconds, and guarded only the time in which an early write confirms its locks. The test then showed that it is the usual course when a writer dies.
