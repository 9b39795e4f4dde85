# Crowded lanes

**Problem.** On 32 quiet cores, untidy payments fell from about 1,500 a second to 460 to 810 through flips, with 23 cores idle.

**How we knew.** A build that logs each batch, run, turn and grant of the fee row, with the cluster and its load on five cores of a busy machine and a round trip of 1 ms.
Offered 500 a second, it served them while still and 292 through flips. Times on those cores are several times too long, so read the counts.

| Where the fee row's time went | Measured |
| --- | --- |
| The one payment in 100 that goes statement by statement | It holds the row for 12.5 trips alone. Behind a batch it also waits for that one's commits, and takes one more read point. |
| Runs that were thrown away, while the tables were apart | 6 to 14 runs for each commit. A batch ran without locks, asked its partner, and only then found the row held. |
| A batch that had the row by waiting | It too ran once without locks and asked its partner, with the row held |
| A crowd in many small waits | Each piece that had also met a held merchant's row had a place of its own in the fee row's queue, and each place cost a batch's trips |
| Pieces on a route that had flipped | They kept their places for up to a second, and then took a turn at the row only to be sent back |
| Rollbacks, missing parents and the checks on engine B | Nothing that showed: 3 pieces of 17,305 left the path |

## The rule

A few pieces wait in PostgreSQL's order, as before. **A crowd, which is more than four, waits and moves as one** (`Backlog`).

| Change | What it spares |
| --- | --- |
| A crowded batch takes its locks first, and does not tell its partner of pieces that must wait | One run of each piece, and every turn while a client has the row |
| When any of a crowd gets a row, all who wait for that row go along. A batch may use all that its lane's waits hold. | A batch for each further place in the queue |
| The lane rests while a full batch is waiting, for at most 100 ms | Running a long queue again at every turn |
| A batch with a partner has at most 64 new pieces | A failure at the partner makes all behind it run again |
| The first piece on a new route sends back all that are on the old one (`NewestRoutes`) | Their turns, and the chains that their rejections would end |
| A step's inputs are compared without being encoded, and the partner is not sent the leader's calls | About a seventh of the lane's samples in one profile |
| A transaction with a few small writes sends them all each time, so that its last write seals them | One trip of a client's hold for each such table |
| A write with triggers uses the read point that confirmed its lock | One more |

A piece that waits unheard may have an error at its partner that PostgreSQL would have given at once. So after 300 ms it runs again, and is then told to the partner.
Neither the exchange nor what a lock protects has changed, so the models stand.

A commit of a batch that another waits for is now also [hurried](catalog-turns.md), since the row's next holder cannot read it before then.

## One row's queue

On 24 machines the peak day stopped when its busiest row filled: that row's waiters came to have all 9,000 connections, and were refused only at their deadline.
The queue did judge its length by the *median* turn, but most turns there are a lone update's, and the time goes to the few slow ones.

| Rule | Verdict |
| --- | --- |
| Refuse once the first in the queue has waited a second | Not built. It would refuse all who come while a queue drains quickly after a long holder. |
| A few dozen waiters at most | Not built. PostgreSQL serves 200 clients of one row without an error, and pgbench ends a client at its first. |
| Refuse a newcomer if 256 wait, and at their mean pace would take over a second (`QueuePace`) | Chosen. Behind a client that keeps its lock, any number still wait. |

A refusal frees a connection only if its client gives it back before it tries again. Pieces that share a place in the queue count as one.

Pieces also kept their places in the proxy's [admission](admission.md) for 50 ms each, so 300 of them behind one holder kept an unrelated read out. One that is behind 16 others to its table now gives its place up as it is sent.

## Measured

One proxy, one node of each engine, 256 connections and 400 payments a second, at a round trip of 1 ms. The five cores lost up to a quarter of their time to other work, and the builds ran in turn.
The second run of the later build logged its batches. Waits are the median and the p99, in ms. No answer was wrong.

| | Before, two runs | After, three runs |
| --- | --- | --- |
| Still | 30/246; 33/193 | 18/122; 24/189; 18/119 |
| Through a flip each second | 1,051/3,572; 60/1,164 | 138/2,142; 34/509; 91/998 |
| Served through flips | 330; 407 | 408; 407; 391 |

**These runs differ too much to show the gain,** and the changes were not timed apart. The logged run had two to three runs for each commit while the tables were apart, but it also had no backlog. Two runs with a backlog, of a build with all but the hurried commits, had four to nine, and served only 294 of 500 and 251 of 300 a second. The second of those had a round trip of 4 ms.

With still tables and 512 connections, the later build served 704 of 700 a second, 833 of 1,400 and 915 of 2,400, with no refusal.
With 2,000 connections and 3,000 offered, 2,956 attempts were refused and 1,217 payments never served. That was before the queue had a limit, which pieces hardly reach anyway.

## What stands in the way

- **The payment that goes statement by statement** still holds the fee row for about 13 trips, by count, and its floor is about 8. At 1 ms, 25 of them a second take over a third of the row before any computing, and 100 are more than it has.
  So 10,000 a second cannot be had this way, and a p99 of 50 ms at 2,500 is unlikely. An insert of several rows with serials could save two trips as a keyed write. Running a statement of an open transaction as steps of a piece would save three more.
- **With a partner the lane walks each piece two or three times.** In a profile of the leader, computing steps was a fifth of the lane's time, walking them again nearly half, and encoding a seventh. A run whose inputs have not changed could be kept whole.
- **The lane is still one thread.** Lanes side by side would guess the same serial values, and a run on the piece's own thread is lost for every step that draws. Neither was built.
