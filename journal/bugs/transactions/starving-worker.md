# One of several workers on a queue lost until it got 40001

**Showed.** Six workers ran `UPDATE ... WHERE id IN (SELECT ... ORDER BY p LIMIT 2 FOR UPDATE)` on 30,000 rows with no index on `p`, for 25 seconds on four shared cores.

**Cause.** When its rows drop out, the writer runs the query again on the old snapshot without them. That moves it two rows for each query. The others start from new snapshots at the same pace, so one
that had fallen behind never caught up. PostgreSQL only steps to the next row of its sort.

| Version | Refused | Longest wait |
| --- | --- | --- |
| Before | 7 of 994 | 11.6 s |
| After 16 lost rounds, leave out all rows whose committed state no longer matches | 0 of 469 | 8.3 s |
| And have the others wait while it computes its next round (`RightOfWay`) | 0 of 1,402 | 4.5 s |

Catching up was not enough: the late worker's query is slower by its hidden rows, so it lost nearly every race at the head too. Each version ran once, beside other work.

**Test.** The last case of `cases/claims.txt`, and `QueueTest`.
