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

## A second attempt, with a trace

`BusyLedger` flips a ledger in the simulation. A payment takes at most 8 trips when calm, and the worst one at a flip took 17 to 21. The trace had two faults:

- Each piece that came to the new writer asked where the sequence stood, and a late answer could replace what the writer knew by then. In one trace of two the writer went on drawing ahead, which took four trips for a batch in place of one.
  Now all share one question, and its answer replaces nothing.
- The old writer ran pieces for three more trips after the fence had turned one away. It now retires at once.

Together they left 15 or 16 trips. On 32 cores, as above, with other changes in the later commit too:

| | fd38b102 | 90447e7a |
| --- | --- | --- |
| 2,500/s: p99 | 25, 24, 25 | 23, 23, 22 |
| With flips: median | 24, 24, 23 | 18, 17, 18 |
| p99 | 170, 141, 80 | 136, 76, 87 |
| Worst | 297, 222, 117 | 169, 148, 155 |
| Seconds that the host stole | 1, 2, 1 | 11, 4, 2 |

So the median gained, and the p99 is within its spread. Fifteen trips are about 30 ms here, so trips are not what misses the target.

A log of 101 flips on five crowded cores, at 500/s and without the rehearsal at start, points to cold code. In the last flips the new writer opened in 5 to 17 ms and had no backlog 10 ms later.
In the first it took 110 ms to open, and then ran a piece in 0.5 to 1.4 ms in place of 0.1. It took about five flips to settle. The 32-core runs have only 35 flips, so three slow ones would set the p99. We did not see which of theirs were slow.

With two writers the commit now draws the serial values too, so a single flip skips none. That leaves a sequence which others use as well. Its values must be drawn ahead, and after a flip a piece can neither
keep them, as another may have had the busy row since, nor give them back, as another may have drawn since. In seventeen runs on real processes with 40 clients, most with flips and some with `setval` or kills, no value came twice or out of order, and `currval` was always right.
The first runs without other users skipped none in 53 flips, and one with them skipped 29 in 89.

We concluded too soon that only other users cause gaps. Later runs without any, after the changes above, skipped 4 to 130 values in 32 to 61 flips of single tables, 72 in five migrations, and none in three.
That was not traced, nor was the earlier commit run again, so those changes may have made it likelier. A guess is that a writer trusts what it knew of the sequence while only a table other than the piece's first has been away.

## What is left

- A payment's floor is five trips and a sync, about 7 ms. The other 8 ms of its median were not traced. The proxy's rounds, the pacing of the catalog's client and the log's turns all wait on purpose.
- After a flip, about nine trips remain in sequence: the rejection, a read point, the tail, the hand-over, the answers and the commit. A new writer that watched for the flip would save two,
  and one that fetched the tail beside the hand-over one. Neither was built, as that is 4 ms of 80.
- The best rate rose far less than the slices should give, so the limit has probably left the lane. 512 connections at 60 ms each are 8,500 a second; where those 60 ms go was not profiled on 32 cores.
- One commit for a whole batch, and reusing the steps of a run made on the piece's own thread, were not built.
