# Groups at a row, and fewer trips for its holders

**Problem.** [In three zones](../runs/three-zones.md#where-that-rows-time-goes) the busiest row served 45 transfers a second at a round trip of 6 ms. Each queued piece kept it for a trip to its partner,
and each client that went statement by statement first waited two trips for the commits before it. Later runs showed that the fee row fills even sooner, from the one payment in 100 that goes statement by statement.

## The rule

A waiter is *brief* if it passes the row on without waiting for a client: a lone write, or a piece at its last lock. When one gets the row, it opens a *group* (`BriefWaiters`).

1. The brief waiters right behind it are told that their turns are near. Pieces among them ask their partners at once, side by side, and keep their places.
2. In a queue of 16 or more, all brief waiters first move to the head. The clients then follow one another, and only the first has commits to wait for.

Those who come during a group form the next. So a brief waiter never waits longer than in strict order, and a client is passed by one group. Runs of clients need no limit: one ends at the first brief waiter.

**Wrong guess: that follows from the order alone.** A `FOR KEY SHARE` gets the row from the back of the queue, beside a group's member, and so opened the next group before any client had had a turn.
Clients then got `40001` after 9 s, where they waited 0.35 s at most without such readers. A write that is sent again passes others too, by its step. Neither opens a group now.

| Rule against that | Trips a transfer with 60 clients | With 200, for each seed |
| --- | --- | --- |
| None | | 1.40, 1.43, 1.65 |
| No group gathers while a client that the last one passed is waiting | 1.34 | 1.93 |
| A group passes only the clients that came after its opener | 1.30 | 1.68, 1.63, 1.69 |
| Only a waiter that has passed nobody opens a group (chosen, as the simplest) | 1.27 | 1.70, 1.46, 1.70 |

These are on the final code, which no longer reaches the 1.14 below. The two rules that lost are in the commits before the chosen one.

| Option | Verdict |
| --- | --- |
| Ask ahead while a client has the row, and let the partner recall its locks | Saves one more trip for each group, about 4%. It needs a new message, and a transfer's other row is often busy too. Not built. |
| The partner takes its locks back by itself | The catalog would reject the commit, and with it the busy row's whole chain. Not built. |
| Ask only when no client is ahead, and keep the partner's locks only while the row changes hands (`NearTurn`) | Chosen. No message is new, so a rolling upgrade needs nothing. |
| Let later clients pass brief waiters, in runs of a fixed length | An earlier attempt, whose code is lost. It reached 1.23 trips with 100 clients. |
| No longer let a lone piece [go of the row](busier-writer-leads.md) after its first waits | Tried on top of the first step: 1.79 trips in place of 1.67. It stays as it was. |

The partner's locks belong to a batch with an id of its own, under which no wait is listed. So the detector sees no cycle through them. A standstill of 10 ms and three trips ends any, and the whole wait lasts six of those at most. A piece whose time runs out goes back to its first place, and does not ask ahead again. Otherwise a group of slow pieces would use up its waits.

`BusyRow` counts the trips for each transfer in the simulation, with the peak day's mix and the clients' own trips. The floor is 0.9. Each row adds to the last, and is one seed.

| | 10 clients | 60 | 200 | 60, with other busy rows | 60, with no client that goes statement by statement |
| --- | --- | --- | --- | --- | --- |
| Before | 2.58 | 2.11 | 2.21 | 2.32 | 0.63 |
| Pieces ask together | 2.58 | 1.67 | 1.59 | 1.89 | 0.46 |
| Brief waiters move to the head | 2.58 | 1.33 | 1.14 | 1.45 | |

Ten clients are held back by their own trips. **The clients that go statement by statement pay:** with 60, their mean wait rose from 30 trips to 41, while a lone update's fell from 36 to 23 and a piece's from 62 to 32.

## A client's hold

**Wrong guess: a transfer does not hold the row for seven trips.** It holds it for 5.5 if the row comes first and 3.5 if it comes last, which is what its client's messages and its commit need.
With 20 ms between processes, a trip took 22 ms and the two holds 6.5 and 3.7. The one trip too many is the read point for a table that the proxy has not written for eight seconds. The rest was time in the nodes.
By the benchmark's popularities that trip would cost about 4% at 250,000 statements/s, so it stays.

A payment did have trips to spare. Its update of the fee row has triggers, and its next statement inserts three rows with serial values.

| Change | Trips before | After | The hold in a queue of 16, without the client's trips |
| --- | --- | --- | --- |
| An insert of several rows starts early, as one of a single row did | 3 | 1 | 5.5 to 3.6 |
| A triggered write goes beside the read point that follows its lock | 6 | 5 | No gain, as leases had run out in the queue |
| Its leases are renewed while it waits | | | 4.5 to 3.7 |

So a payment that follows a batch holds the fee row for 9.5 trips in place of 12.5, by count.

- **The insert.** If its early run is thrown away, the next must take the same values. They pass as the spare values of any write that meets a flip, so those of rows after a bad one are given back. Earlier writers do not report them, so this waits for cluster version 7.
- **The triggered write.** The lock's answer may tell of a commit that came after the transaction lost another lock. `BEFORE` triggers now see that row while the read point is on its way (`OwedCheck`), but no notice, error, `AFTER` trigger or answer comes before it.
  The write runs on the version that its writer had at the lock. This is only for a transaction that has already written the table, whose lock on it keeps new definitions off.
  The first build failed when a trigger locked a further table, about which the read point had not asked. `TriggersInPiecesTest` found that.
  A later test found that a trigger's `setval`, `nextval` or signal outlasted the `40001`, and so told of the rival's commit. These now wait for the check too.

What is left of the 9.5: two for the batch before it, two for its commit, two for its client, and 3.5 at writers. Running the triggers at the writer would spare two more.

## On real sockets

The whole cluster and its load ran on four cores of a busy machine, and the builds ran in turn. `busy-row.sh` had a round trip of 6 ms. Cells are transfers a second in successive steps of 8 s, the first of them on a new cluster.

| | 60 clients | 200 clients |
| --- | --- | --- |
| d6314d95, three clusters | 45, 60; 39, 54; 54, 61, 60 | 59; 58; 60, 63 |
| Groups, with one fixed time limit for the partner's locks, two clusters | 37, 88; 45, 101 | 74; 74 |
| They are kept while the row changes hands, one cluster | 79, 101, 111 | 103, 125 |

The fixed limit had done well in the simulation, where computing takes no time. On these cores a large group most likely outlasted it; the time-outs were not counted.
With 200 clients, a transfer that goes statement by statement and has the busy row last now waits about 450 ms, where it waited 170. A lone update waits 530 ms in place of 940.

| One run each, a second | d6314d95 | Now |
| --- | --- | --- |
| Updates of one row, with 8 and with 200 clients | 1,244 and 3,767 | 1,505 and 3,884 |
| TPC-B with 64 clients | 255 | 306 |
| Untidy payments served of 400, with 256 connections and a round trip of 4 ms | 339 | 331 |

None lost by more than such runs differ. **The shorter hold of a payment did not show.** Both builds fell seconds behind, with 2.6 of the four cores busy. By count, the payments that are sent statement by statement take only a fifth of the fee row at that rate, so something else bound them. That was not traced.

## The model

`testing/model/groups.pml` has a piece, two lone writes and two clients. `BusyRowsTest` plays its cycle on the real code, and fails without the time limit or without the check before a notice, an error or an answer.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| A piece gives its partner's locks back in time | `NO_GIVING_BACK` | A deadlock that PostgreSQL lacks |
| They are held under another id than its wait | `NO_OWN_NAME` | A false `40P01` |
| It asks only when no client is ahead | `NO_CALL` | Its partner's row waits for that client |
| A group takes no newcomers | `NO_CLOSED_GROUP` | A client is passed again and again |

The owed check keeps the rule `NO_CHECK_BEFORE_ANSWER` of `locks.pml`, and has no model of its own.
