# Answering without a controller

**The problem.** The promise check stops the only controller on purpose. In seed 130202 it was away for 13 s, and `turntable.blockers` and `turntable.needs_engine_a` got `40001 no controller is running`.
Seed 770103 had shown the same, and it was then put down to the check. But `up` makes one controller, so any user who stops it, or reboots its machine, meets this.

| Option | Verdict |
| --- | --- |
| Wait for the controller after a planned stop | No. A statement may wait 10 s, and nobody knows when the node comes back. |
| Always start two | It costs a JVM of 384 MB, and does nothing for a cluster that is described with one. |
| Start a whole controller inside another node | It would need a port and a place in the fleet, and would bring clean-up, backups and subscriptions into a node that serves. |
| Each proxy answers from the saved shapes | Proxies have no blob store, and "nothing needs engine A" is true only once all proxies have reported to one place. |
| **The first engine node answers as a deputy** | Chosen. It has the store and the largest heap, and it already flushes in a controller's place. |

The deputy runs the controller's own `Adviser`, and none of its chores. It holds nothing until a statement asks, so an ordinary restart of the controller costs engines nothing. It then has every proxy report to it, and counts its copy of the definitions and shapes in the node's memory account.

Two advisers could already overlap, and merge what each has saved in the blob store. So the deputy needs no election, and a crash loses what a controller's does: up to 30 s of counts, and no statement that needs engine A.

**Still a controller's.** The commands of subscriptions get `40001` without one, since they are its lasting work. A migration waits. Like a new controller, a deputy knows no traffic from before it was first asked.

**Test.** `NeedsTest.everyViewIsAnsweredWhileNoControllerRuns`, which failed with that error before.

## What a model tester found

| Find | Fix |
| --- | --- |
| A controller was frozen while another dismissed a row. It thawed, took the next run for one of a listed row, saved nothing, and was killed. `needs_engine_a` then lacked that row for good. Two controllers could do the same. | A proxy's note of a run is now always saved before it is dropped (`ShapeBookTest`). That is one small file a second at most. |
| A table that had been taken over showed an error, which there means that its source has changed. A subscription that had failed showed none. | Only followed tables and subscriptions say that no controller runs. |

It checked 1,132 answers and 419 dismissals through 24 kills, stops and freezes. A row's count of runs was once one too high, since a report was sent again to the deputy.
