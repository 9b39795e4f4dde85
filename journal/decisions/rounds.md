# Few loops that work in rounds

**Problem.** A statement of Ledgerline's mix cost 490 µs over all nodes at 38,000/s. A C program that only sent a key read's messages took 85 µs at 13,000/s,
and 14 in large batches. A proxy spread its clients over six loops, each with its own connections and read points, so a batch seldom held two statements.

## Who may be made to wait

| Rule | Verdict |
| --- | --- |
| Everyone, once the machine is half full | Not built. 128 clients in a closed loop that wait 2 ms each get 64,000/s at most. And 25,000/s does not half fill 32 cores. |
| Every node waits for its own batches | Not built. The waits add up along a write's path, and a proxy's batch reaches the next node as one anyway. |
| **Only at the proxy, and only clients that rest for 10 ms between transactions** | Chosen. Such a client's rate hardly depends on its wait. |

The first version also kept a transaction in the rounds while it held locks, which adds about four rounds to its hold on a busy row. It now moves to an unpaced loop after its
first write. That costs two moves of a socket, and the transaction loses the batch.

## How to use few loops

| Design | Verdict |
| --- | --- |
| Lend several loops to one thread, as the [pollers](shared-pollers.md) did | Each loop keeps its own connections, so nothing is merged, and one thread cannot sleep on several of Netty's selectors |
| Leave the sockets, and run the sessions elsewhere | Two more wake-ups for each statement |
| **Move the socket, when its session begins a transaction** | Chosen. We had feared moving thousands of sockets under traffic. Each session moves its own, when nothing else writes to it. |

With few loops in the proxies, an engine has few busy connections, and three of six may fall on one loop. So `Balancer` moves them too. Its gain was not measured by itself.

## Measurements

One proxy, one node of each engine and three catalog members on four cores of a crowded machine; 10,000 tables, 2,000 connections, 3,000 statements/s. The settings took turns
in running processes. Cells are µs for a statement on the loops of all nodes, in two windows of 4 s. One loop at this rate has the batches of each of four at 25,000/s.

| Loops | A round | Sockets are read every | First window | Second |
| --- | --- | --- | --- | --- |
| 4 | None | | 576 | 655 |
| 1 | None | | 527 | 532 |
| 1 | 1 ms | 1 ms | 445 | 487 |
| 1 | 4 ms | 1 ms | 447 | 403 |
| 1 | 4 ms | 4 ms | 440 | 350 |
| 1 | 10 ms | 1 ms | 396 | 322 |

So gathering alone gains 14%, rounds of 1 ms another 12%, and rounds of 4 ms about 10% more. Two earlier series, on a machine that was more crowded still, gave about 20% for gathering
and 5 to 15% for all rounds: a loop that waits for its processor makes batches anyway.

A round now lasts 1 ms for each loop in use, up to 4 ms, and the sockets are read twice in it. Only new transactions wait for its start. Rounds of 10 ms would leave too little of a p99 of 25 ms.
On 32 cores at 25,000/s, the first version took the proxies' loops from 6.3 cores to 5.5, in one run each on a host that withheld time.
At 17ef014a, still with rounds of 1 ms, all nodes took 15.2 cores against c0b366e6's 15.4. Both runs fell behind in their cold start, and a proxy that is behind gathers no one.
**So no gain has yet been shown on 32 cores,** and the aim of halving the cost is missed.

The numbers of nodes and loops that `up` starts were left as they were. An unused loop sleeps, and no other layout was timed on 32 cores.

## What went wrong

- **A loop's processor time does not show that it is full.** On a crowded machine it got 32% of a processor, probably because each client that it woke ran in its place. It
  served 2,000/s and let statements wait for a second. A loop in rounds is now also timed by the clock.
- **The first rule followed every pause.** One full window of 50 ms doubled the loops, a second later they were halved, and each time most sockets moved. Moves were 2% of the proxy's time,
  and it was in rounds for about half of a run. A change now needs 120 ms, or 3 s to narrow, and moves only the sockets that the new loop takes.
- **We expected large batches to halve the cost.** They remove most packets between nodes, but a statement's own work stays about as dear. See [the prepared route](prepared-route.md).

## A loop that sleeps is deaf

The design above took the nodes from 16.4 cores to 12.7 at 25,000/s, and the short p99 from 8 ms to 21. We suspected full loops that queue behind planning. The code gave a simpler reason.
Transfers are 3.6% of the short statements, so that p99 is about a transfer's usual wait. A transfer waited for a round of 4 ms, and then up to 2 ms more for each reply, and for each move of its socket to a sleeping loop.

A loop now waits on its sockets as any other does, and a timer starts the new transactions, at most 2 ms apart. So a lock's holder need not move either.
On 32 cores, with nothing moving and the holder's moves turned off, three runs gave:

| Seconds that the host withheld, over all cores | 2 | 54 | 145 |
| --- | --- | --- | --- |
| 25,000/s: short p99 in ms, and the generator's lateness | 9.5, 3.5 | 11.4, 4.4 | 40, 19 |
| Cores of the proxies, engine A and the catalog | 4.2, 3.6, 1.9 | 5.1, 3.8, 1.9 | 5.2, 5.0, 2.0 |
| Served of 50,000/s | 51,392 | 43,462 | 43,108 |

At 50,000/s the generator's six threads were full, and the waits were its own. [A later comparison](../runs/awake-loops.md) with the release was less good.

## Near saturation

These were found on five cores of a crowded machine, with more offered than it could serve. Each is one profile or run.

| What a backlog made worse | How we knew | Change |
| --- | --- | --- |
| A waiting statement woke every 50 ms, by the JDK's timer, with a `TimeoutException` | 82% of a proxy's hand-offs to its pool; 5% of the pool's time in stack traces | The loop's own timer, with no exception. The wake-ups remain, at about 3%. |
| An early read that stands in a queue is overtaken by writes, and runs twice | Reads at the read point took 7% of an engine's read time while it kept up, and 38 to 57% in a backlog | A busy loop starts none early. Its own gain was not measured. |
| Each step of a transfer waited behind all the reads on its loop, in the proxy, the engine and the generator | The busiest row's queue outlasted the overload, and writes went unserved while reads took 9 s | Bursts of 1 ms, in which writes and open transactions go first. Refusals in an overload fell from 5,326 to 208, with the generator changed too. |

## Polling is gone

It halved the median wait at light load, for about ten cores, and only a cluster on one machine had it. It was removed and not made a switch, because a loop that polls looks full to the
rule above. 4933f6a3 has it.
