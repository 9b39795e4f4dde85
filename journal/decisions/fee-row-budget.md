# Where the fee row's second goes

**Problem.** [On 32 cores](../runs/one-machine-limit.md) untidy payments made 1,429 a second, and 762 through flips, where W5 needs 2,500 with a p99 under 50 ms. **It is still missed.**

## How it was measured

The machine was shared, and lost up to half of its time to its host, so waits on it said little. Two other instruments were used.

- `PaymentLoad` sends the benchmark's payments in an open loop, in virtual time, at a round trip of 1 ms. Computing takes no time there, so a build that was not kept made the lane sleep for its work:
  11 µs for a computed step, 110 for walking a piece, 25 for a kept run, 75 for encoding and committing, and about 140 more with a partner. Those are the shares of a profile, scaled to the lane's real time.
  With them the earlier code served 1,506 a second with one writer, near the real 1,429. **Figures from this model are of one seed and 1.2 s of load each.**
- A loop that replays 320 real pieces on one thread, without commits, gave the lane's own time. The profile of a run is flat: no line allocates more than a twentieth of its 110 kB.

## The budget

| Item | Found |
| --- | --- |
| A payment that goes statement by statement | It holds the row for 11.3 ms alone: 3.7 for its update and triggers, 3.1 for its entries, 2.5 for its commit and 2 for its client. At the target that is 28% of the second. |
| **The same payment, held up by the lane** | Another 10 to 60 ms each, under load. See the trace. |
| Walking a piece again after the partner's answer | 16 to 27% of the leader's samples, though nearly nothing had changed |
| A whole batch run again for a wrong guess of serials | 6 to 9% of the lane's samples, and more at higher rates. Any statement's draw during the batch caused it. |
| The leader waiting for its partner's run | A third of a batch's time in the model |
| Encoding and committing on the lane | A fifth of every batch that had waited for its row, since those were not sliced |
| A flip | 10 to 20 ms without commits |

This is from the model, in ms, with the first of the changes below. A batch gives the row to a client, and the lane goes on with the pieces that came meanwhile.

| Time | Event |
| --- | --- |
| 5350.9 | A batch of 256 ends, and a client has the fee row |
| to 5392.2 | The lane runs 248 pieces. All but four stop at a lock, and the batch keeps the keys of their guessed history rows. |
| to 5412.5 | It runs 103 more, and takes those keys again |
| 5413.0 | The client's update ends. Its trigger had drawn the very value that the lane had guessed, and waited for that key. |

**Wrong guess:** we had taken those runs for harmless, since the lane had nothing else to do.

## The changes

Payments served a second in the model, with the p99 in ms. Each row adds to those above. One writer was offered 2,500, and two 2,000.

| Change | One writer | History at a partner | Entries at a partner |
| --- | --- | --- | --- |
| Before | 1,506; 1,347 | 1,211; 998 | 959; 1,424 |
| A run that would go the same way is kept whole; batches that have waited are sliced too | 1,431; 506 | 1,330; 614 | 1,165; 1,132 |
| A long batch is first sorted by runs that take no locks (`Screening`) | 2,326; 93 | 1,425; 483 | 1,213; 814 |
| A statement's draw waits for a long batch over two writers | The same code | 1,515; 389 | 1,216; 707 |
| The partner starts on the first runs while the leader makes the rest | The same code | 1,644; 280 | 1,448; 504 |

The first row's two changes are apart by column: keeping runs matters with a partner, and slices only without one. With one writer that row lowered the median from 423 to 103 ms, but one late payment lowered the rate.
At 1,200 a second through four flips, the p99 fell from 332 to 78 ms. In the replay, a second run of a batch fell from 54 µs a piece to 6, and a first from 90 to 63 in a run whose unchanged parts were also a fifth faster.

- **A kept run** looks again at every row that it read, asks for every lock, and takes its serial values again. All must be the same. The partner may have told it only what it had guessed, and may want parents only after its last own step.
  A run that failed, scanned, read the clock or was in doubt is never kept.
- **Screening** stops once two more pieces have got through than not, so a batch that has its row pays two more walks. The trials leave their steps for the real run.
- **A slice** whose guess another's draw has spoilt runs again by itself. Before, the rest of the batch left the slices.
- **The statement** that waits for a batch had mostly waited for it anyway, for the key of the value that both wanted.
- **An early turn** is an ordinary turn with the pieces so far, so no message is new. The partner keeps the runs that it has made.

On real processes, on five cores of that machine and without code caches, the builds ran twice each: after, before, before, after. No answer was wrong.

| Payments a second | Before | After |
| --- | --- | --- |
| Cold, through flips, offered 700 | 353; 366 | 473; 516 |
| Its refusals | 1; 271 | 81; 43 |
| Still, offered 1,500, one run | 1,121 | 1,249 |
| Still, offered 2,500, one run | 1,005 | 1,230 |
| Through flips, offered 1,500 | 702; 739 | 675; 759 |

**These show little of the gain, and none through flips once warm.** The cores were full, and the clients up to ten seconds behind. The model with a lane four times as slow, offered 800 for 7 s through flips, refused none: it served 311 before and 506 after, with the tables flipping in another order.

In one run of a sale with ordinary features, the plain one made 3,680 a second before the others and 5,668 after them. With its `COMMIT` in a trip of its own it made 340, and with an earlier read in one, 2,865. All others made over 3,100.

## What stands in the way

With only 30 µs for a run and no other computing, the earlier code had a p99 of 50 ms at 2,500 a second with one writer, and of 73 to 128 with two. The later code has 52, and 52 to 101, in runs of 1 s. So a faster lane alone cannot meet W5.
One payment in a hundred is the p99, and that one waits behind a batch for each of its three rows, and then behind the others of its kind.

A batch that [asks its partner ahead](groups-at-a-row.md) and has grown past eight pieces is screened before its row comes, and so loses its place. That was found by reading, and no run reached it.

With a partner a piece still takes about 500 µs of the row's time in the model, where 280 are left at the target. Runs on the pieces' own threads were not tried again: in the replay, a run whose serials have shifted costs three quarters of a first one.
