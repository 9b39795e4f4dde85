# Payments through flips

**Problem.** At 2,500 payments a second the p99 rose from 20 ms to over 300 when their tables flipped, and migrations halted for it. The target is 50 ms at a round trip of 1 ms,
which had never been measured. **It is still missed.**

## Figures

32 cores, a new cluster of the default size for each run, 512 connections, and the two commits in turn. `testing/benchmarks/payments.sh` gives every link 1 ms.
Cells list the runs in order, and waits are in ms. Every answer was checked, and none was wrong or refused.

| | a2df861d | 2416f301, with functions as pieces |
| --- | --- | --- |
| 2,500/s: median | 25.6, 25.4, 25.6 | 15.5, 15.5, 15.3 |
| p99 | 43, 53, 38 | 25, 26, 25 |
| With three flips a second, for 12 s: median | 38, 33, 31 | 18, 17, 17 |
| p99 | 386, 515, 419 | 117, 76, 65 |
| Worst | 493, 764, 572 | 188, 143, 146 |
| Moves that failed | 0, 6, 0 | 0, 0, 0 |
| Served of 12,000/s, and of 10,000/s | 7,307; 7,800; 7,180 | 8,400; 8,547; 8,307 |
| Served of 16,000/s | | 9,064; 8,384; 8,084 |
| TPC-B as a pipeline, no delay: first window | 7,379; 5,206; 8,215 | 6,735; 7,477; 7,687 |
| Second window. PostgreSQL made 12,396; 9,261; 12,175. | 6,269; 5,910; 8,304 | 7,111; 8,214; 8,798 |
| Its µs of processor time, first window | 941; 2,251; 856 | 1,841; 1,469; 1,571 |
| Seconds that the host stole | 19, 33, 2 | 53, 40, 4 |

A step that offered 50,000/s was cut off by the run's time limit each time. So overload was measured only on four crowded cores, twice.
Offered 5,000/s on 256 connections they served 2,028 and 3,201; offered 18,000/s on 1,500, they served 1,921 and 3,166. None was refused,
but the first run ended with 10,022 payments of its backlog unserved.

## What a flip cost, and each change

The first guess was the hand-over. But on four cores only the first flips onto a node cost seconds, and later ones a fraction of that. One thread gets all the payments at once, in code that is not compiled yet.

| Change | Its own gain |
| --- | --- |
| The other engine's writer repeats pieces without effect, and catches up with the log just before each flip | On four crowded cores at 600/s, one run each: the p99 through the first flips fell from 1,772 to 257, and through later ones from 321 to 108. The two were not timed apart. |
| A commit draws its own serial values | In the simulation, 5 trips and 1 sync in place of 6 and 2. A flip also skips no value. |
| The new writer takes its block of ids beforehand, and asks where the sequence stands while it opens | Two commits of the log fewer in sequence. Counted by reading, and not timed. |
| A long batch goes in slices, whose commits other threads send | It moves about two fifths of the lane's samples to other threads. Four cores served 5,470/s with it, and 2,600 to 4,200 in three runs without. |
| A migration gives a slow engine B three seconds to recover | Not timed apart. No move halted since. |
| A burst of `SET ENGINE` is paced by its proxy's own waits | Not measured |

The rehearsal is not free: the idle engine compiles at the same time as the busy one, which is the likely cause of the first window's higher processor time.
Rehearsing only when a migration starts would avoid that, but would leave `ALTER TABLE` and small moves cold.

Drawing in the commit had been turned down because any other user of the sequence would starve the batch. Now one wrong guess puts that sequence back on drawing ahead, for ten seconds.
`pieces.pml` holds with `GUESSING` (5.8 million states), and gives one value twice with `NO_CHECK_OF_GUESS`. Giving drawn values back after a flip was not built, as the new writer may draw first.

## What is left

- A payment's floor is five trips and a sync, about 7 ms. The other 8 ms of its median were not traced. The proxy's rounds, the pacing of the catalog's client and the log's turns all wait on purpose.
- After a flip, about nine trips remain in sequence: the rejection, a read point, the tail, the hand-over, the answers and the commit. With the backlog, that should be near 40 ms.
  The worst waits are over three times that. A guess is that first flips throw compiled code away, since the compilers were busy during them.
- The best rate rose far less than the slices should give, so the limit has probably left the lane. 512 connections at 60 ms each are 8,500 a second; where those 60 ms go was not profiled on 32 cores.
- One commit for a whole batch, and reusing the steps of a run made on the piece's own thread, were not built.
