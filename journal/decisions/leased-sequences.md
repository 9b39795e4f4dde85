# Leasing a sequence to its table's writer

**Problem.** Each serial value cost two round trips through the log. An ORM's transaction with three inserts held its busy row for 18 trips, six of them for draws.
A prototype that kept a block of values at the writer held it for 13. But such a block breaks P30, that a draw which starts after another has ended gets a larger value,
and [was turned down](one-piece-commits.md#serial-values) for that reason. A lease keeps the promise.

## The design

The log names one holder, and how many values it may draw. The holder draws from memory, and has more reserved ahead of need: 32, doubled whenever it has run dry.
If it is silent, the lease is taken by force, and all its values count as drawn, as in PostgreSQL after a crash.

A holder that was only slow goes on drawing low values. The question is what stops a client from seeing them.

| Option | Verdict |
| --- | --- |
| Let the lease run out by the clock | No clock may decide safety |
| The commit requires that the very lease is still held | A plain `setval` elsewhere would refuse the transaction, with no fault (`NO_LINEAGE`) |
| Count a forced end as an alteration, which commits already check | Every open transaction that had drawn would get `40001` after a writer's crash |
| Count the leases that were taken by force. A value is shown only once a read point or a commit has the count that it was drawn under. | Chosen |

A keyed insert in a transaction has a read point beside it, and a piece has its commit, so neither pays a trip. Any other write has its writer ask for a read point after each draw.
Its own read point would often do, but statements that arrive together share one, and an earlier of them may have taken the lease by force. It would also be too old after a wait for a lock.

A keyed insert draws before its plan and its rights are confirmed. If they prove old, the proxy gives the value back. That leaves a gap if another has drawn meanwhile, which the catalog's check did not.
With `ALTER SEQUENCE` beside inserts that was up to 27 values in a run. So the catalog still checks each plan once under each lease, and every alteration ends the lease. What remains is a change of rights or of the table's default.
That check costs the first keyed insert of each plan two trips, which adds 0.2 to the mean of eleven runs on new tables.

## Other users

| Option | Verdict |
| --- | --- |
| Everyone recalls the lease, and the catalog refuses a new one for a while | The first model. A draw elsewhere would take five trips or more, and then slow the writer too. |
| The catalog's answer names the holder, which draws for the asker | Chosen. It takes three trips, and that answer is also the confirmation. Two tables can use a sequence by turns. |

The holder gives the lease up instead if the asker writes the same table under a route as new, or if it has not drawn for a second itself. It also returns it as it hands a table over, so a flip costs the next writer two trips.
`setval` and alterations end the lease. They do so in their own log entry, and the holder leaves that to them, or a busy one would always have a new lease first.
At first it took no lease for a second instead. Pieces then drew through the log, and a seed with a flip in that second skipped four values. Giving values back ends it only if they are still the last.

## Pieces

Pieces had two ways to draw: in their commits while nobody else used the sequence, and otherwise ahead of them, which left gaps at flips. Both are replaced. A batch runs on guessed values and draws them in memory.
They are tentative until the outcomes, and those of rejected pieces are drawn again. A statement's draw waits for the tentative ones before it, or it would bury them.

Pieces do not wait for each other. Those on the same routes fall together anyway. A flip of a piece's other table rejects only those on the old route, so the first draw on the new one waits for their outcomes, and later draws on the old one are refused. Making those of different tables wait would close `shared-serials`, but by reasoning each of *n* tables on one sequence would then wait for about 3*n* trips.
A partner draws in a turn of its own, once the leader has its locks; its commits used to draw for it. Until cluster version 7 is on, every batch draws through the log, and none goes in slices.

## What it gains

Counted by `RoundTrips`, with the client's trips. Holds are with three clients, and leave the client's trips out.

| Change, each on top of the last | Lock, insert, update | Its hold | The same under another parent | Its hold | Three inserts | Its hold |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 11 | 6.5 | 13 | 8.0 | 21 | 13.1 |
| The leader tells of commits that only locked a row | 11 | 6.5 | 13 | 7.5 | 21 | 13.1 |
| Pieces draw under the lease | 11 | 6.5 | 13 | 7.5 | 21 | 13.2 |
| Statements do | 9 | 4.5 | 11 | 5.5 | 15 | 6.9 |

On real sockets with a round trip of 20 ms, a sale with three serial inserts held its row for 20.7 and 20.0 trips in a4f7e0ac, and for 13.7 and 13.1 now. Those include the client's five. They are two runs of each in a row, with four clients on four shared cores.
The read point beside a keyed write stays: it costs packets but no trip, and now confirms the lease.

At first only small draws that ran dry made the reserve grow. Short inserts could then use up the spare values during each request for a large draw, which never got its own.

A piece alone takes five trips before and after. **Wrong guess:** the first build looked for a statement's sequences among its tables, so confirmed none, and ran each insert twice. The counts showed that; no value was wrong.

## The model

`testing/model/leases.pml` has two clients that draw three times, two writers, two leases, a rejected piece, a failed statement, a `setval`, and one crash or forced end.
Every wish, grant, return and giving back may come late and twice. All 6.2 million states hold: no value comes twice, values rise, and a gap needs a failure or a failed statement.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| The log itself draws and sets only while there is no lease | `NO_RECALL` | Values out of order |
| A value is confirmed before it is shown | `NO_CONFIRMING` | A deposed holder gives a lower value |
| By a read point from after the statement began | `NO_FRESH_POINT` | The same |
| Or by the log's word of the lease that it is drawn under | `NO_NAMING_IN_FORWARD` | The same |
| Only force ends the count | `NO_LINEAGE` | A statement runs again with no fault |
| The holder draws only what the log has reserved | `NO_LOGGING_AHEAD` | A value comes twice |
| It gives the rest back | `NO_RETURNING_THE_REST` | A gap at each flip |
| It waits for its commits' outcomes first | `NO_SETTLING` | The same |
| It takes a rejected commit's values back | `NO_REWINDING` | The same |
| A draw waits for the undecided ones before it | `NO_WAITING_IN_LINE` | The same |
| And none is made while values wait to be taken back | `NO_PAUSING` | The same |
| It stops drawing before it returns the lease | `NO_STOPPING` | A value comes twice |
| It takes up only its own grants | `NO_NAMING_THE_HOLDER` | The same |
| And each only once | `NO_TAKING_UP_ONCE` | The same |
| A restarted holder goes by a new name | `NO_FORGETTING` | The same |
| A forced end skips all that was reserved | `NO_SKIPPING` | The same |
| A return names its lease | `NO_NAMING_IN_RETURN` | A late one turns the sequence back |
| So does a grant of more | `NO_NAMING_IN_EXTENSION` | A deposed holder gets the next holder's values |
| Giving back names its turn | `NO_TURNS` | A value comes twice |

The first model had no rejected commits, and so seemed to show that a flip never leaves a gap. Not modelled: a `setval` to a lower value, the waits of `ALTER SEQUENCE`, pieces of two tables, and whether a draw that waits is ever served.
`SequenceSeeds` runs those but the first through faults.
