# Letting batches over two writers overlap

**Problem.** While a move is under way, a payment's tables are often on two engines. The second writer, the *partner*, then keeps its locks until it hears the outcomes, so batches cannot overlap.
That halves a pipeline's rate. A stored function is refused a partner altogether, and loses ten to fifteen times. The first cure below was modelled, and [a simpler one](#what-was-built-lines) was built.

| Option | Verdict |
| --- | --- |
| The partner keeps its locks until the outcome | The earlier design |
| One writer computes both tables' rows | An engine would write a table that it does not own |
| The catalog holds a commit back until the link before it has come | Two pieces with opposite leaders can each follow the other, and both would wait for ever. The catalog rejects such a commit, as it does now. |
| The partner puts a *guest link* on its own chain, gives its lock back, and lets the leader send it | Modelled here, and not built |

The partner's part is then an ordinary link, and the catalog needs no new check. The price is that a link which reaches the log before the guest link that it follows is rejected and runs again.
So a writer should hold its own commits back until the guest links before them are decided, for a bounded time. The model allows any such delay.

`testing/model/partners.pml` has two pieces, each led by either writer, a third client, and any two flips or crashes. All 6.5 million states hold; CI checks it with one flip or crash.
`OVERLAP` shows that a piece does commit on top of one that was pending.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| Each part must follow its own chain | `NO_ORDER_FOR_BOTH` | A piece rests on half of a rejected one |
| Each part is fenced | `NO_FENCE_FOR_BOTH` | A write under a stale epoch |
| A row that is only read makes an empty link | `NO_EMPTY_LINK` | The piece commits on a value that has changed |
| The catalog checks such rows too | `NO_CHECK_OF_READS` | The same, after a crash |
| A holder that goes statement by statement waits for guest links | `NO_SETTLING` | `40001` with no fault |
| A partner resolves a guest link of which it hears nothing | `NO_RESOLVING` | That holder waits for ever |
| A commit carries the guest link that was made under its id | `NO_SENDING_BOTH` | The next link rests on a change that was never saved |
| A resolved id never applies | `NO_ID_MEMORY` | `40001` with no fault |
| A restarted writer starts a new chain | `NO_NEW_CHAIN` | A lost update |

The catalog knows only whether the *id* that a link follows has committed. So a leader that [undoes the piece](undone-pieces.md) or runs it again, once the guest link is made, must use a new id and cancel the old one.

Not modelled: whether rejected pieces ever get through, batches of several pieces, and the exchange by which the two writers agree on errors and passed rows. In the model a piece whose leader's step fails is never sent, which rejects the links behind it.
With one failure in a hundred that would throw away most batches, so the partner must make its links only after that exchange, as it makes its seals.
Its read and its link are then two steps, where the model has one, so it must check at the second that its chain has not ended (`NO_CHECK_AT_APPEND` in `pieces.pml`).

## What was built: lines

A guest link on the partner's own chain costs a further message after the exchange, and every lone write on that table would have to be held back behind it.
So the partner keeps its separate guest chain and its locks, and only the *next batch of the same lane* may use them and their rows. One leader sends all those commits, in order.
Anyone else waits for the outcome, as before. The partner reports such a waiter, and the lane then pauses for one batch, or it would never let go.

`testing/model/lines.pml` has two batches, a client that goes statement by statement, and any two of a flip, a crash, a silent leader and a second writer. All 4.5 million states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| The guest chain has its order, and its fence | `NO_ORDER`, `NO_FENCE` | A piece rests on a rejected one; a stale epoch |
| A piece that only reads a pending row makes an empty link | `NO_EMPTY_LINK` | It commits on a row that was never saved |
| The catalog checks the tenure, from when the *earlier* batch locked the row | `NO_TRACE`, `NO_OLD_SINCE` | Another writer's change is missed |
| A line that has dropped rows which may still commit seals no more | `NO_BREAKING` | A lost update |
| Locks last until the outcome, and until the head has it | `NO_KEEPING`, `NO_CATCHING_UP` | A stale read |
| The partner frees the locks of a silent leader | `NO_SWEEPING` | The other client waits for ever |

The exchange itself and the pause are not modelled. `PaymentSeeds` and `PieceLocksTest` run them.

## Computing each step once

The writers still go through the batch in each turn, but a step keeps what it looked at: its parameters, rows and sequence values. It is computed again only if one differs, or if it read the clock.
That also lets a random value cross between the writers, which used to take turns until the piece gave up.

For a function, each writer tells the other where a step led and what it assigned. Until then the other guesses one row and no error, and leaves out the steps that need an unknown value.
The leader keeps to itself whatever the partner guesses right or never reads, so a call whose values go one way and back takes one turn.

| For each sale of three writes, 64 clients, 1 ms, four busy cores, one run each | Before | After |
| --- | --- | --- |
| A pipeline whose insert reads the other writer's row: writes computed | 8.0 | 4.0 |
| Sales a second; on one engine in the same run | 1,358; 2,181 | 1,404; 1,978 |
| A function: writes computed | Not a piece | 3.0 |
| Sales a second | 105 | 1,880 |

The overlap's gain was not timed apart. That pipeline still takes two turns, since the partner must ask for the row.

Two things went wrong. A line first ended with its lane, which closes whenever its queue is empty, so a fifth of the pieces met their own lane's locks.
And a batch that sent nothing did not wait for its partner either. Its pieces then used up their turns at the busy row sooner, and three clients went from 2.0 trips a commit to 2.8.

## Untidy payments

One run each of `payments.sh turntable piece:300:128`, with the whole cluster and its load on four cores of a busy machine. The later build also has triggers as steps and leased sequences.

| 300 offered a second | Before | After |
| --- | --- | --- |
| Paid a second; median and p99 in ms | 13; most were never served | 296; 66 and 235 |
| The same through 17 moves | 9 | 166; 3,037 and 4,248 |

None was answered wrongly. **The target is not shown.** Only 5 of 9,417 pieces went on statement by statement, but 1,262 were overtaken and sent again.
The cores were nearly full, and the stall through the moves was not traced.
