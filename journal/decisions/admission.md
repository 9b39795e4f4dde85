# Admit before parsing

**Problem.** At 25,000 statements/s the Ledgerline mix left 1.5 million statements unserved, and never recovered.

**How we knew.** A profile of a cluster on four cores, offered 12,000/s and then twice that. The gate stood after parsing, planning and
the read point, and refused at once when its queue had stood for 2 s. Clients retried within milliseconds, each refusal extended the
refusing, and transactions that held a hot row queued behind it all.

| Gate | Served/s | Refused/s | A hot row's lock is held | Afterwards |
| --- | --- | --- | --- | --- |
| At dispatch, refusing at once (891571a) | 12,500 | 33,000 | 110 ms | Waits stay at 16 to 30 s |
| A trial: 48 places before parsing, first come first served, open transactions exempt | 15,300 | 0 | 13 ms | The backlog drains |

**Choice.** The second, in 08e3953. A refusal moves the queue into the clients, who send it back; a parked session costs nothing.
A session has one statement at a time, so connections bound the queue.

- **Places lapse after 50 ms.** The old gate was told by each path that waits: for a lock, a retry, a long statement. Before parsing
  there would be many more, such as `COPY`, a slow client, DDL and `pg_sleep`, and one that was forgotten would close the gate. The
  price is that the gate leaks `places / 50 ms` statements a second, however slow they are. So it cannot hold heavy statements
  back; [the engines' turns](memory-account.md) do.
- **One thread keeps time for the queue,** so 9,000 waiters need no timers.
- **Only queries and writes are refused.** The first version refused any message. But a driver may send what follows `BEGIN` or `SET`
  without waiting for the answer, and would then have run a transfer outside its transaction.

## Result

Six shared cores, 300 tables, 4,000 connections, one run. Offered 10,500/s and then 21,000/s for 20 s, the cluster served 16,700/s
during the overload and 17,600/s after it, with no refusal and no statement unserved. The machine was shared and the generator ran
late, so the waits say nothing, and the time to recover is not measured here.

## Places for each thread

With one queue for a proxy, the thread that freed a place ran the next statement, which then had to wake its own thread for every
message. One thread also searched all the waiters every 10 ms, under the queue's lock. Each network thread now has 48 places and its own queue.
[High rates](../runs/high-rates.md) has the result at full size.

With default settings on 8 cores, pgbench updated one row 18,200 times a second from 200 clients. At half of that from 3,000 clients, the row
was then blocked for 1.5 s. The backlog drained at 15,000 to 16,000/s, and waits were normal about 3 s after the block, with no refusal.

## Requests of many statements

Sixty clients each sent a hundred updates in one string to a new cluster on one core. Their places lapsed, they shared the core evenly, and all sixty were refused at the deadline.

| Option | Verdict |
| --- | --- |
| Let only a few long requests start | Not built. At their start nothing shows an overload, and a healthy cluster can run hundreds. |
| Pause the younger ones halfway | Not built. They hold locks meanwhile. |
| Give up, a few at a time, those whose recent pace cannot meet their deadline | Chosen (`Triage`). It frees their locks, and stops once the rest are on time. |

In `TriageTest`'s model, with room for 45 of 100 requests, at least 25 finish. No gain was shown on real processes: on one core of a crowded machine, even the few that were spared did not finish in their first try.
