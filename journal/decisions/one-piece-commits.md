# Committing a transaction in one piece

A ledger has a fee row that every payment touches. Each payment held it for four to six round trips, so at 2 ms between nodes the row took 45 payments a second,
however many machines there were. On one machine a whole payment ran at 287 a second against PostgreSQL's 2,235. Offered more, the queue gave `40001` and then served almost nothing.
Yet a lone `UPDATE`, which rides its writer's chain, made over 1,000 a second at 2 ms.

The rule that everything below rests on: **a run of which the client has heard nothing may happen at any moment, and be thrown away.**

## Where the transaction runs

| Option | Outcome |
| --- | --- |
| Turns: an increment passes its lock on once its commit is sent | Built earlier; c0b366e6 has it. A transfer took 6 trips and held its row for 4. A guard, `RETURNING`, a serial or a foreign key lost even that. |
| The proxy stages the quiet tables' statements, and sends their sealed parts to the busiest writer | Modelled (4933f6a3 has the model), not built. A payment's entry reads the fee row and draws its serial after it, so it cannot be staged first. |
| One writer runs whole transactions in batches | Chosen. A transfer takes 4 trips, and a queue of them holds the row for none. A lone insert with a serial and a foreign key fell from 10 trips to 6. |
| An executor beside the writer runs the transaction statement by statement | Not built; see below. |

Trips are from the simulation's count, and include the client's.

A batch has one owner of locks, so its pieces do not queue for each other. It never waits for a lock. It holds even the rows that it only reads,
in a mode that conflicts with a change and nothing else, so its pieces are serial at one instant and need no read point.

## Serial values

They must follow the fee row's order, rise across proxies, and have no gap that PostgreSQL lacks.

| Option | Outcome |
| --- | --- |
| Keep a block of values at the writer | Not built. A later `nextval` elsewhere would come before them. |
| Draw when the piece arrives | Not built. A declined payment would leave a gap, and an interactive payment could get between the draw and the lock (`NO_LATE_DRAW`). |
| Make the draw a condition of the commit | [Built later](payments-through-flips.md). It would save two trips, but needs a new log command, and any other user of the sequence would starve the batch. |
| Run on guessed values, draw the exact count under the locks, and run again if the guess was wrong | Chosen. It costs one commit of the log for a batch. |

The first version left gaps, which the comparison with PostgreSQL found at its twentieth transaction. A stale guess collided with a stored row, the run ended with a false duplicate,
and so drew too few values, or drew for a piece that was then sent back. Now a run that meets a taken key is repeated with values far ahead.

Attacks on a running cluster found four more mistakes, none of which the model or the simulation had met:

| Mistake | Effect | Cure |
| --- | --- | --- |
| A batch that ran again could get a lock that had been freed since its draw | A serial lower than that of the row's last holder | After a draw, a batch locks only new keys |
| Both writers drew from one sequence | Four inserts got 1, 3, 2, 4 | Such a piece goes statement by statement |
| The draw did not carry the plan's conditions | A role that had lost its rights advanced the sequence, and `RESTART 500` gave 501 | It does now |
| A far guess was remembered after its piece had dropped out | The empty batch ran again for ever, and its lane hung | It is forgotten, and reruns have a limit |

## Lost answers

A transaction that its proxy commits keeps its answers when a writer dies. One that the writer commits would lose them, and could only say `08007`.
Running it again on the old versions fails for random values and serials. So the writer sends the answers ahead and waits until the proxy has them, beside the draw.
It skips that trip if each statement changed one row and returned none, which the proxy then assumes.

## Waiting for another transaction

Falling back to single statements at the first lock is simple, but feeds itself: each piece that falls back becomes a holder that sends the next ones back.
So waiting pieces hold nothing and share one place in the queue. Up to four of them fall back after 50 ms, since a test with two sessions expects PostgreSQL's deadlocks and `NOWAIT` failures.
That first lost them their place to later arrivals, which five scenarios of the simulation caught. The writer now remembers since when they have waited.
A whole crowd also fell back in about three tries of ten, once its holder had kept the row for a second. The guesses were a slow partner and too few retries. The cause was an overflow: the shared place had a patience of `Long.MAX_VALUE`, to which excused time was added.

## Tables with different writers

Groups of tables that share a writer are soft state of the catalog's leader, since only speed depends on them. Keeping them in the log would have changed stored records.
Grouping by schema would have put most users' whole database on one node.

That leaves tables on different *engines*, as after `ALTER TABLE ... SET ENGINE` on one of them. Letting one node compute both tables' rows would have been short, but then an engine
writes a table that it does not own. Instead both writers run the batch, each its own statements, and exchange errors, rows and parents until neither has news.
The partner has no chain to rest on, so such batches do not overlap.

## The roofline

A lane runs one batch at a time. With *c* of work for each piece, and a wait *w* for the draw and the proxies, a batch of *n* takes *nc + w*. So the limit is 1/*c*, whatever the round trip,
and at a rate *r* a batch lasts *w* / (1 − *rc*).

| Measured on 32 cores of a noisy host, one run each | |
| --- | --- |
| The peak day's payments, offered 10,000 a second | 5,450 served, so *c* is at most 180 µs |
| The same at 2,500 a second | Median 11 ms, p99 23 ms |
| The same while their tables flip every 0.4 s, at first onto a cold engine | Median 42 ms, p99 681 ms; 2,130 served of 10,000 |
| TPC-B as a pipeline, 64 clients | 3,880 a second with turns, 6,530 as pieces. PostgreSQL made 12,800 in an earlier run. |

Overload no longer feeds itself. On four crowded cores, 200 clients worked off a backlog at about 1,650 and 2,300 payments a second in two runs. With 1,500 clients offering 20,000 a second it was about 2,200, and none was refused.

The target of 10,000 needs *c* under 80 µs. A payment looks up seven keys and writes seven rows, which at about 1 µs each gives a floor near 15 µs. The lane's profile is flat:

| Share of the lane's samples | |
| --- | --- |
| Opening and running the statements' queries: changes, checks and `RETURNING` | 24% |
| Finding stored rows, mostly to learn that a new key is free | 19% |
| The rest of the runs: locks, effects and foreign keys | 25% |
| Encoding and sending commits | 17% |
| Sending answers and drawing | 8% |
| Keeping and giving back locks | 5% |

Encoding now overlaps the wait for the draw, and a flip's writers open side by side. Neither gain was measured by itself, as the machine was crowded.
Two larger steps were not tried. A piece could find its rows on its own thread before it joins the lane. And a batch could be one commit, whose id travels with the answers.
That would take most of the catalog's work away, and shorten the tail that a new writer must replay at a flip, but a table's history would no longer have a version for each transaction.

## An executor beside the writer

It would run any transaction, stored functions too, with no trips between statements. But it passes a row on only at the commit, unless it too runs on pending rows and holds back every effect:
notices, `currval`, advisory locks and exception blocks that have seen a row which is then rejected. Without that, the row is held for a draw and a commit, about four trips,
or 250 payments a second at 1 ms. With it, the interpreter runs inside the serial section, and must run twice whenever a guess is wrong. It also needs the session, the plan cache
and the rights on every engine node. The batch's `Speculation` is the place where such an interpreter would get its rows and values. No prototype was built, so these figures are reasoned. Stored functions were later [turned into pieces](functions-as-pieces.md) instead.

## The model

`testing/model/pieces.pml` has two clients that send pieces and one that goes statement by statement, two writers, and any two flips or crashes. All 3.1 million states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| A batch gives its locks back instead of waiting | `NO_GIVING_BACK` | A deadlock that PostgreSQL lacks |
| A partner keeps its locks until the outcome | `NO_PARTNER_KEEPING` | `40001` with no fault |
| Answers reach the proxy before the commit | `NO_FORETELLING` | A committed payment without an answer |
| What was read is checked again at the append | `NO_CHECK_AT_APPEND` | A fee that rests on a rejected payment |
| `NOWAIT` waits for a borrowed lock | `NO_PATIENCE` | A failure that no order in PostgreSQL gives |
| Answers wait for the outcome | `NO_WAITING` | A client hears of a rejected payment |
| An interactive holder reads no pending link | `NO_SETTLING` | A dirty read |
| It waits for every link, not only the last | `NO_SETTLING_ALL` | `40001` with no fault |
| A link dies with its predecessor | `NO_ORDER` | A fee is counted whose payment was rejected |
| The catalog checks rows | `NO_ROWS` | A lost update after a crash |
| An interactive holder keeps its lock until the outcome | `NO_KEEPING` | The next commits first: `40001` with no fault |
| Serials are drawn under the locks | `NO_LATE_DRAW` | Entries out of the fee row's order |
| A flip hands locks over | `NO_HAND_OVER` | `40001` with no fault |
| A restarted writer starts a new chain | `NO_NEW_CHAIN` | A lost update |

The first draft let an interactive holder go on once the chain's *last* link was decided, since the log applies links in order. But a cancel is an entry of its own,
and can decide the last link while an earlier one is still on its way.

Batches of several pieces, failing guards, foreign keys and the exchange between two writers are not modelled. `PaymentSeeds` runs them in the simulation, through faults.
