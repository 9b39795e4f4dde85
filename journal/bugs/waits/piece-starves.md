# A piece starved in slow queues, and a late turn was thrown away (B250)

Found by: a model tester of the promises, as payments that got `40001` with no fault. Their traces showed up to 8.5 s at the writer while later payments passed.

| Cause | Fix |
| --- | --- |
| A piece that got its first row and met a second lock gave both up, and went to the end of the first queue. It could do so sixteen times. | After 200 ms it returns to each queue where it first stood. |
| It kept the first row only while the next queue moved every 200 ms. A slow cluster's turns take longer. | That time grows to half of what the piece has waited, and at most a second. |
| A statement whose turn came after 7.5 s did its work, and was then refused for lack of time to commit. That made the next one late too. | Time in a queue is no sign of a fault, so such a statement needs only 0.3 s. |

**Cost.** A client can wait a second, and not a fifth, behind a piece that then gives way. If the catalog fails in a statement's last 1.5 s, it can get `08007` in place of `40001`.

**A first try** kept places from the first wait on. That split batches, and a busy row's queue in `RoundTrips` grew from 1.5 trips to 2.1.

**Not mended here.** Some payments were still refused after about 8 s. They had [lost their turns to flips](turn-lost-to-a-flip.md).

**Test.** `ClusterSimulationTest.aSlowQueueStarvesNoPieceAndWastesNoTurn`. Its first two scenarios got `40001` before.
