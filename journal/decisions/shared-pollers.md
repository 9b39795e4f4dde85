# Pollers that serve every loop

Polling has [since been removed](rounds.md#polling-is-gone).

**Problem.** A loop that polled took a whole core, so polling nodes had 3, 1 and 1 loops (proxy, engine, catalog), which could not hold 25,000/s.
Sleeping nodes had 6, 5 and 2, and nearly twice the p99 at 2,500/s. The operator had to choose, and the default kept 15.6 cores busy.

## Options

| | Why not |
| --- | --- |
| Spin only while a reply is owed | [Tried](thread-hand-offs.md#polling); it does nothing for the node that receives the request |
| Move connections to fewer loops at light load | Thousands of sockets, and each loop's own connections and rounds, would have to move under traffic |
| Keep processors awake with threads of idle priority | As many cores as polling, and the loops would have to be pinned to them |
| **Lend the loops** (354026f4) | Built. Sockets stay where they are, and only the thread that runs a loop changes |

A loop is held by one thread at a time, which Netty is told is its thread. Two pollers over six loops are also one queue with two servers, so a long
turn holds up a sixth of a proxy's sessions where it held up a third. A catalog member's own thread no longer polls, as callers do nearly all its work.

## How many

8,000 tables at 2,500/s on a quiet 32-core machine, with every transaction traced. Single runs, each just after one of 7db127d, which was not traced.
The cores include the generator's one.

| Pollers in a proxy, an engine | Short p99 before / during the move, ms | 7db127d | Cores | 7db127d | Time that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 2, 2 | 2.9 / 4.1 | 3.7 / 4.2 | 16.9 | 15.8 | 0.1% |
| **2, 1** | 5.1 / 7.6 | 7.5 / 11.4 | 14.3 | 16.1 | 10% and 15% |
| 1, 1 | 3.9 / 5.0 | 3.6 / 4.5 | 11.6 | 15.9 | 0.5% |

With one poller a proxy's replies from engines waited 157 µs on average, against 63 with two. A second poller in each engine saved a write 17 µs on its way in,
for three cores. The middle row's waits say little, and [the later runs](../runs/slow-writes.md#result) are its measure.

## Polling has a tail of its own

Scheduler events of a small cluster on 8 cores showed how long the generator's woken threads waited for a processor:

| Threads that poll | None | 3 | 6 |
| --- | --- | --- | --- |
| p99 of that wait, µs | 52 and 84 | 422 | 508 |

They waited behind compilers, pool threads and each other, and seldom behind a poller. We did not establish why the kernel placed them so.
Pollers that spin without yielding were worse: they then held those threads up themselves. That is one more reason for few pollers.
