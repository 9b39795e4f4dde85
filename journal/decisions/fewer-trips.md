# Fewer round trips in a transaction that is sent statement by statement

**Problem.** A busy row serves one transaction for each *hold*: the time from one holder to the next. Between machines that is a number of round trips, and the
manual's counts, which came from reading the code, were wrong. Measured against added delays, a transfer took 8 trips and an ORM's transaction 15 to 23. In a long queue the
hold grew further, so a queue fed itself.

## Counting

`RoundTrips` runs the real nodes in the simulation with 10 ms on every link. Its first counts equalled those that had been measured on real sockets.
Rounding a transaction's whole time gave 11 or 12 beside other writers, from one commit to the next, because of waits for a batch. For a while it rounded each request
down and took the median after a warm-up. That hid any one-way message, every sync and all first runs. It now takes the chance out of the network instead, reports tenths, and counts syncs
by making one last a trip. A doubled sync and an added read point each moved their figure by exactly one.

It soon showed that no transaction was committed in one piece any more, after two changes had met. That was hidden for some minutes by pasting the new counts over
the old ones. A count that rises must be explained before it is changed.

## What each change gained

Trips include the client's. Holds are in a queue of 16, and leave the client's trips out.

| Change | Transfer between tables | Its hold | Lock, insert, update | Its hold | The same after a read | Its hold |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 8 | 9 | 15 | 13 | 23 | 16 |
| Three needless trips | 7 | 4 | 15 | 11 | 23 | 13 |
| [Readers' locks](readers-locks.md) | | | | | 17 | 10 |
| Foreign keys and serials | 7 | 4 | 11 | 7 | 13 | 7 |

The parts of each row were not measured apart. By the code, they are these:

| Trip | Cure | Other options |
| --- | --- | --- |
| A keyed write asked for a second read point | It notes the first | |
| After a turn of over 5 ms, the writer asked whether its table had flipped | A commit of its own seal has just passed the fence, which says so | Asking in the background costs a message for each turn, and its answer is older |
| After half a second, leases were renewed one table at a time | All are renewed at once, beside the read point | Starting each lease at its own grant does not help a table that was locked before the wait |
| An insert with a foreign key or a serial waited for its read point | It starts early. The catalog checks its plan and rights as it draws, and a second run takes the first one's values. | Drawing again would leave gaps that PostgreSQL does not |
| Its parent's lock took two | One, by starting early; or none, if the transaction holds that row | Remembering the keys in statements' conditions misses a parent with a serial id. The grants list all keys already. |
| A commit waited for the release after `FOR UPDATE` | Not if it wrote every row that it locked | |

`testing/model/parents.pml` has the skipped parent. Spin finds an orphan if it is still taken for held after a savepoint has freed it (`NO_FORGETTING_AT_SAVEPOINT`),
after the transaction has deleted it (`NO_FORGETTING_AT_WRITE`), or after a lock found no row (`NO_FINDING`).

## On real sockets

pgbench with four clients on one busy row, and a round trip of 20 ms on every link, the clients' included. Each figure is from two runs of five seconds on three shared cores,
so it is good to a tenth. PostgreSQL 15 had a synchronous standby. The payment locks and updates three accounts, the fee account last, and then inserts three entries.

| Commits a second | c0b366e6 | Now | PostgreSQL | Now, against PostgreSQL | Trips held, by the code | PostgreSQL's |
| --- | --- | --- | --- | --- | --- | --- |
| TPC-B at scale 1 | 3.2, 3.4 | 7.0, 7.0 | 14.8, 15.8 | 0.46 | 6 | 3 |
| A payment as an ORM sends it | 1.0, 1.0 | 2.2, 2.2 | 7.2, 7.8 | 0.29 | 19 | 6 |

On one machine of 32 cores, where a trip is short, TPC-B at scale 10 with 64 clients gained nothing: 2,830 a second before and 2,810 after, against PostgreSQL's 8,500.
That was one run of each, with other changes in it. Its limit there was not traced.

## What is left

The goals were the floor, PostgreSQL's rate for TPC-B, and 0.6 of it for the payment. None is met. The payment holds the fee row for these trips:

| Step | Now | Floor |
| --- | --- | --- |
| The last holder's end reaches the writer, and the grant the proxy | 1 | 1 |
| A read point shows that its other locks outlasted the wait | 1 | 0 |
| The client's five trips | 5 | 5 |
| The update and three inserts, at their writers | 4 | 4 |
| Three draws | 6 | 0, if each went beside its insert |
| The commit | 2 | 1.5 |
| In all | 19 | 11.5 |

So even the floor is 0.52 of PostgreSQL's rate. These were worked out, and none was built:

| Design | Would save | Why not |
| --- | --- | --- |
| The leader hands out values from a range that it has logged, confirmed as a read point is | 3 | Each change of leader, also a planned one, leaves a gap. Every other use of the sequence must first take the range back. |
| The insert goes with a guessed value, beside the draw | 3 | A wrong guess costs one more, and meanwhile locks a key that is another's |
| A proxy or a writer keeps a block of values | 6 | Values would no longer rise across proxies |
| The writer vouches for the other locks | 1 | It cannot know that another writer has taken one of its tables |
| Followers answer the proxy | 0.5 | They would need the verdict before they apply the entry |

A transaction that is [sent in one piece](one-piece-commits.md) escapes all of this.
