# Leasing a sequence to its table's writer

**Problem.** Each serial value costs two round trips through the log. An ORM's transaction with three inserts holds its busy row for 18 trips, six of them for draws.
A prototype that kept a block of values at the writer held it for 13. But such a block breaks P30, that a draw which starts after another has ended gets a larger value,
and [was turned down](one-piece-commits.md#serial-values) for that reason. This entry models a lease that keeps the promise. It is not built yet.

## The design

The log names one holder, and a value above which nothing has been drawn. The holder draws from memory, and has the log raise that value ahead of need.
Anyone else, such as `nextval`, `setval`, `ALTER SEQUENCE` or the new writer after a flip, first has the holder give the lease back with its last value.
A flip rejects the commits that are under way, whose values nobody has seen. So the holder waits for their outcomes first, and takes those values back if nothing was drawn after them.
If the holder is silent, the lease is taken by force, and all its values count as drawn, as in PostgreSQL after a crash.

A holder that was only slow goes on drawing low values. The question is what stops a client from seeing them.

| Option | Verdict |
| --- | --- |
| Let the lease run out by the clock | No clock may decide safety |
| The commit requires that the very lease is still held | A plain `nextval` elsewhere would refuse the transaction, with no fault (`NO_LINEAGE`) |
| Count the leases that were taken by force. A value is shown only once a read point or a commit has the count that it was drawn under. | Chosen. A write in a transaction already asks for a read point beside it, so this adds no trip unless the write has waited for a lock. |

That read point may come before the draw, but must be asked for after the statement arrived, and after any lock that it waited for. The model treats those two moments as one.

## The model

`testing/model/leases.pml` has two clients that draw twice each, two writers, three leases, a commit that a flip rejects, and one crash or forced end. All 2.5 million states hold: no value comes twice, and values rise.
A gap needs a failure, or a rejected draw that another has followed.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| Other users recall the lease | `NO_RECALL` | Values out of order |
| A value is confirmed before it is shown | `NO_CONFIRMING` | A deposed holder gives a lower value |
| By a read point from after the statement began | `NO_FRESH_POINT` | The same |
| Only force ends the count | `NO_LINEAGE` | A statement runs again with no fault |
| The holder draws only what the log has reserved | `NO_LOGGING_AHEAD` | A value comes twice |
| It gives the rest back | `NO_RETURNING_THE_REST` | A gap at each flip |
| It waits for its commits' outcomes first | `NO_SETTLING` | The same |
| It takes a rejected commit's values back | `NO_REWINDING` | The same |
| It stops drawing before it does | `NO_STOPPING` | A value comes twice |
| A restarted holder has no lease, whatever the log says | `NO_FORGETTING` | The same |
| A forced end skips all that was reserved | `NO_SKIPPING` | The same |
| A return names its lease | `NO_NAMING_IN_RETURN` | A late one turns the sequence back |
| So does a wish for more | `NO_NAMING_IN_EXTENSION` | A deposed holder gets the next holder's values |

The first model had no rejected commits, and so seemed to show that a flip never leaves a gap.

Not modelled:

- A sequence that two tables use by turns, whose lease would change hands at each draw. The catalog should refuse a lease for a while after a recall.
- `setval` and `ALTER SEQUENCE`, beyond their recall, and whether a draw that waits is ever served.
- A grant that comes late or twice; here it is one step. A writer that took up again a lease that it had given back would repeat values, as in `NO_STOPPING`.
