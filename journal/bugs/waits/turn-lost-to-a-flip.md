# Payments lost their turns, and were refused with no fault (B249, B250)

Found by: a model tester of the promises, as refusals during `restart`.

**Showed.** Pieces waited 8 s for a row while later payments of the same row took 1 to 3 s. The order of the answers in the record showed that, and the simulation then repeated it.

| Cause | Fix |
| --- | --- |
| A piece learnt only at its commit that one of its tables had flipped. It went to the end of the queue, and the next flip came before its next turn. | One that has lost over a second says so, and passes the requests that have over a second more left. |
| A piece with two writers gave up its first two turns on purpose, and had no place at the second writer. | It keeps a turn that was slow to come, and its place at both writers. |
| The fee row's own queue was short, since the crowd stood at the payers' rows. A piece that reached it went on as single statements, whose turns take ten times as long. | It stays a piece while any request has stood in the table's moving queues for 2 s. |
| A keyed write that had built on a rejected piece was sent back too, and queued twice. | Any write that is sent back returns to its place. The next in the queue may have had its turn by then. |

**Cost.** More pieces wait without holding their earlier locks. One that was sent back can pass a younger request at its second row, where PostgreSQL would have it wait. Two messages have a new field, which an earlier engine ignores.

That next waiter was later kept out too. A write that has built on a rejected commit [reserves its row](../transactions/piece-order.md) until it is back.
Other writes that are sent back do not, as many never ask for the row again. `ClusterSimulationTest.aWriteThatIsSentBackWithAPieceKeepsItsPlace` shows it.

**Test.** The last two scenarios of `ClusterSimulationTest.aSlowQueueStarvesNoPieceAndWastesNoTurn` got `40001` before.
