# Letting batches over two writers overlap

**Problem.** While a move is under way, a payment's tables are often on two engines. The second writer, the *partner*, then keeps its locks until it hears the outcomes, so batches cannot overlap.
That halves a pipeline's rate. A stored function is refused a partner altogether, and loses ten to fifteen times. This entry models the cure, which is not built yet.

| Option | Verdict |
| --- | --- |
| The partner keeps its locks until the outcome | Today's design |
| One writer computes both tables' rows | An engine would write a table that it does not own |
| The catalog holds a commit back until the link before it has come | Two pieces with opposite leaders can each follow the other, and both would wait for ever. The catalog rejects such a commit, as it does now. |
| The partner puts a *guest link* on its own chain, gives its lock back, and lets the leader send it | Chosen |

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
With one failure in a hundred that would throw away most batches, so the partner must make its links only after that exchange, as it makes its seals today.
Its read and its link are then two steps, where the model has one, so it must check at the second that its chain has not ended (`NO_CHECK_AT_APPEND` in `pieces.pml`).
