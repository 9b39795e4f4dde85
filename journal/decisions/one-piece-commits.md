# One-piece commits and readers' locks: the models

A fee row that every payment touches is held for four to six round trips by each, and a read in a transaction takes seven where a lone
one takes two. Two protocols are planned against that. Neither is built yet. Both were modelled first, with flips, hand-overs and crashed writers.

## A transaction in one piece commits at its busiest writer

`testing/model/pieces.pml`. The proxy stages the other tables' statements first, under *borrowed* locks. It sends their sealed parts to the fee row's writer,
which appends one commit to its chain. With two such clients, one interactive client and any two flips or crashes, all 4.8 million states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| A borrowed lock is given back when another wants it | `NO_GIVING_BACK` | A deadlock that PostgreSQL lacks |
| Its attempt is cancelled before it is given back | `NO_CANCEL_FIRST` | The attempt still commits, and the new holder gets `40001` with no fault |
| `NOWAIT` waits for a borrowed lock | `NO_PATIENCE` | A failure that no order in PostgreSQL gives |
| Answers wait for the outcome | `NO_WAITING` | A client hears of a rejected payment |
| An interactive holder reads no pending link | `NO_SETTLING` | A dirty read |
| It waits for every link, not only the last | `NO_SETTLING_ALL` | `40001` with no fault |
| A link dies with its predecessor | `NO_ORDER` | A fee is counted whose payment was rejected |
| The catalog checks rows | `NO_ROWS` | A lost update after a crash |
| An interactive holder keeps its lock until the outcome | `NO_KEEPING` | The next commits first: `40001` with no fault |
| Serials are drawn at the append | `NO_LATE_DRAW` | Entries out of the fee row's order |
| A flip hands locks over | `NO_HAND_OVER` | `40001` with no fault |
| A restarted writer starts a new chain | `NO_NEW_CHAIN` | A lost update |

The first draft was wrong. It let an interactive holder go on once the chain's *last* link was decided, since the log applies links in order. But a cancel is
an entry of its own, and can decide the last link while an earlier one is still on its way. Today only a failure cancels, so the `40001` is allowed. Once borrowed locks are given back,
cancels are routine. So the writer must wait for every link that it has sent, those of an ended chain too.

The model cancels through the log, which costs a commit. Having the fee row's writer drop an attempt that it has not appended would be cheaper, and is not modelled.

By default a rejected attempt falls back to the client's order. `-DSECOND_TRY` lets it try the fast way twice, with one flip or crash: all 66 million states hold.
Two tries with two upsets ran out of 12 GB after about 140 million states, with no violation so far.

## Not modelled

Guards that fail, foreign keys, and savepoints.
