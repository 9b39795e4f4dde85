# A count of round trips was raised with no cause traced

Found by a model reviewer.

**Showed.** CI counted 1.9 for the last figure of `round-trips.txt`, against a recorded 1.5. The record was changed to 1.8.

**Cause.** The system had not slowed. The 1.5 came from one seed. When the test went over to the median of five, 11602503 put that figure back, although its own median was 1.8.
It passed only by the tolerance of 0.35, and so had no room for chance. These are counts on the same seeds:

| Commit | Recorded | Median of seeds 0 to 4 | Seeds 0 to 19: median | Mean | Range |
| --- | --- | --- | --- | --- | --- |
| 7e5e46ba | 2.0 | 2.0 | 1.9 | 1.88 | 1.7 to 2.0 |
| 11602503 | 1.5 | 1.8 | 1.8 | 1.75 | 1.2 to 1.9 |
| 08e8dd3b | 1.5 | 1.8 | 1.8 | 1.75 | 1.2 to 1.9 |
| 8d2e106d | 1.8 | 1.8 | 1.8 | 1.75 | 1.2 to 2.1 |

**Verdict.** There is no rise to bisect, and 1.8 stays. The test now accepts a median of up to 2.1, where it accepted 1.8.

**Test.** `ClusterSimulationTest.transactionsTakeNoMoreRoundTrips`.
