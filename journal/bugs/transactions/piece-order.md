# Pieces that waited for one row changed places

Found by: a developer, on an overloaded machine. The simulation shows three ways. Each gives the answers of a piece that had arrived later.

| Cause | Verdict |
| --- | --- |
| The row came free while a piece's batch was still running. It then began a new wait, behind later pieces. | A lane runs its pieces in the order of their arrival, and a batch takes no lock that an earlier piece of the lane waits for. |
| A piece that goes on statement by statement is in no queue until its proxy has asked again. If the row comes free meanwhile, a later waiter gets it. | The row is reserved: later requests wait until the piece is back, for half a second at most. Only where few wait, since a crowd would pay for the idle row. |
| After a flip a piece gives up its place as it arrives, and its batch then waits behind all other places. If the row is free when the last piece comes, that one can be first. | As the first, by reasoning: its scenario passed before too, in 20 seeds. |

A reservation is a hold, which only earlier waiters pass. A mark on the queue would have left waiters at a lock with no holder, and a large write's claim would have passed them.
At first its holder had the id 0, which the detector of deadlocks takes for every session's companion, so the next waiter got `40P01`.

**Failed try.** For the third, a piece that had had a place stayed a piece as long as any other waited. That left 4 seeds of 70 out of order, against 4 of 60, and was taken out.
