# Pieces that waited for one row changed places

Found by: a developer, on an overloaded machine. The simulation shows three ways. Each gives the answers of a piece that had arrived later.

| Cause | Verdict |
| --- | --- |
| The row came free while a piece's batch was still running. It then began a new wait, behind later pieces. | **Open.** Letting it join those whose turn has just come, in `Lane`, mended 20 seeds of a scenario. It was taken out when five seeds of payments did not end. They [hung without it too](../checks/simulation-keeps-runs.md), so it is worth another try. |
| A piece that goes on statement by statement is in no queue until its proxy has asked again. If the row comes free meanwhile, a later waiter gets it. | **Open** as `piece-order`. No fix was tried: the row would have to stand idle for a slow proxy. |
| After a flip a piece gives up its place as it arrives, and its batch then waits behind all other places. If the row is free when the last piece comes, that one can be first. | **Open,** in about one seed of fifteen with a slow proxy. |

**Failed try.** For the third, a piece that had had a place stayed a piece as long as any other waited. That left 4 seeds of 70 out of order, against 4 of 60, and was taken out.
