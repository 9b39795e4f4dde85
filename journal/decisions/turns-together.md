# Brief writers take their turns at a busy row together

**Problem.** [In three zones](../runs/three-zones.md) the peak day's busiest row filled at 60,000 to 90,000 statements/s. We blamed the transfers that are sent statement by statement, and meant to shorten their turns.

## The count

`BusyRow` has 40 clients queue for one row in the simulation. Cells are the round trips from one such transfer to the next, the client's included, if it takes the row first / second.

| Beside each transfer | Before | Now |
| --- | --- | --- |
| Nothing | 5.6 / 3.5 | 5.5 / 3.6 |
| Four lone updates | 8.9 / 5.8 | 6.1 / 4.0 |
| Four pieces with two writers | 11.3 to 11.8 / 8.5 | 6.2 / 4.2 |
| The peak day's five lone writes and four pieces | 12.0 / 9.0 | 6.8 / 4.5 |

So the guess was wrong. The transfer's own turn was at its floor, and over half of the row's time went to the others.

| The row is held or kept free for | Trips |
| --- | --- |
| The grant's way to the proxy | 0.5 |
| If the row is taken first: the client, and the other row's writer | 2 |
| The client's `COMMIT` | 1 |
| Proxy, leader, follower, leader, writer | 2 |
| Each piece that asks its partner | 1 |
| A transfer that follows lone writes or pieces, and must wait for their commits | 2, or 3 if the writer's batches to the catalog are all under way |

## The design

The last two rows are now paid once for a whole queue. When a lone write or a piece gets its turn, all the others that wait go with it. A piece that must ask its partner *stands aside*:
its lock keeps clients' transactions off, but lets the other brief writers through. So all partners are asked in the same trip. The piece locks the row again before it reads it, so no safety rests on this, and the models are unchanged.

| Step | The peak day's mix |
| --- | --- |
| Brief waiters go together, and stand aside | 7.5 / 6.0 |
| Such a piece does not wait for its lane, which may be waiting for a commit | 7.0 / 4.5 |
| A transaction's write no longer asks for a fresh position just before its read point, which then had to queue | 6.8 / 4.5 |

A queue that formed behind one holder must keep its order, as people test that by hand. We tried two rules for when a row is busy.
Cells are a write's mean trips, with random arrivals and a transfer every 16 / 8 trips. The two halves differ in whether the proxies knew the tables beforehand.

| A row is busy after | Cold | Warm |
| --- | --- | --- |
| Never, as before | 39 / 79 | 9.1 / 80 |
| 16, 8 or 2 turns without a rest | 15.2 / 16.7; 12.9 / 15.5; 12.4 / 14.2 | |
| 4 arrivals in a moving queue (chosen), or 1 | | 8.0 / 14.5; 7.7 / 14.1 |

On many machines, the waiters of an overloaded row also took every connection of a client's pool. Nine in ten of them were brief, so those now pass after twelve turns at the latest.

## Not built

| Design | Why not |
| --- | --- |
| Commit through the writer, and pass the row on as the commit enters its chain | Brief writers would then cost nothing. But the next transfer's answer must still wait for the outcome, which comes half a trip later that way. The cost of a call is 3 trips shared by the whole queue, so this loses from six transfers up, which is where the limit is set. |
| Answer the next transfer before the last one's commit has applied | Its client could look through another connection and [miss that commit](write-round-trips.md). |
| Remember a table's route for minutes, so that the second statement needs no read point first | By Zipf's law it saves about 0.1 of 4.5 trips, and each remembered route costs a trip after a flip. |

The floor is what limits the row now. With a round trip of 6 ms it takes about 33 such transfers a second, if half take it first.
