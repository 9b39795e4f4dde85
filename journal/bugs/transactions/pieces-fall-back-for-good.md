# A few slow payments brought a ledger down for good

**Seen.** On a cold, crowded cluster with no fault, 600 payments a second fell to 273, waited for 20 seconds and got `40001`. We were tracing flips, and the log showed that it began before the first one.
About 20 pieces a second went on statement by statement, for a whole minute.

**Cause.** A piece that waits for long falls back to single statements, unless a crowd waits for the same row. It then holds its payer and payee while it queues for the fee row.
Those are quiet rows, so the pieces that meet them are in no crowd, and fall back too. Each made more than one successor.

`BusyLedger` shows it in the simulation, by adding five payments that go statement by statement to a steady stream of pieces.

| | Went statement by statement | Longest wait, in trips |
| --- | --- | --- |
| Before | It ended in `40001` | |
| A piece also stays one if others keep coming to its lane | 47 | 378 |
| Waiting pieces do not block their own lane, and keep their turns | 6 | 76 |
| The crowd is counted over the whole lane | 5 | 74 to 80 |

We had expected the first change to be enough. But pieces that waited for the fee row kept their payers locked against the lane's own batches. And when one commit freed several rows, only one group of waiters kept its lock,
so the fee row could go to the next slow payment. The last fallback came when the clients' pool was used up, and nothing more arrived.

Two smaller faults let waiting pieces change places. One whose batch was running when its fellows got the row began a new wait behind later pieces. And after a flip a piece could find its crowd still too small, and leave it. `QueueOrderTest` has both.
