# Passing a busy row on

**Problem.** A row that interactive transactions queue for serves one of them for each *hold*. TPC-B ran at 0.3 to 0.4 of one PostgreSQL node, and an ORM's payment at under 0.3 of a replicated one.

## The hold

From one holder of TPC-B's branch row to the next, counted in the code:

| Step | Messages before | Now | PostgreSQL |
| --- | --- | --- | --- |
| The update's answer reaches the proxy | 1 | 1 | 0 |
| A second read point, if the answer tells of newer commits | 0 or 2 | 0 | 0 |
| To the client and back, twice | 4 | 4 | 4 |
| The insert at its writer, beside its read point | 2 | 2 | 0 |
| The commit: leader, follower, leader | 3 | 3 | 0 |
| The outcome reaches the writer | 2 | 1 | 0 |
| The writer fetches a version whose outcome it has yet to hear | 0 or 2 | seldom | 0 |

Both also wait for one sync. Between two and ten wake-ups inside the nodes come on top, most of them in the catalog's members.

## What changed

1. **The leader tells the writers.** A commit can carry *notices*: bytes that the leader sends to other nodes once it has applied. They are not logged, and the proxy still sends its own word, so a lost one costs only time.
   A proxy asks for them for half a second after one of its clients has waited in a table. Asking only for transactions that had waited themselves would let their outcomes overtake the others', and the writer would fetch those.
2. **One commit vouches for the next holder.** An answer that tells of a commit needs the transaction's other locks to have lasted until then. The catalog has just checked that very thing for the last holder, who usually
   had the same tables. So its word says since when each tenure is unbroken, and the writer passes that on (`Tenures`). We had thought that only a read point could show it, but the fact needs no recency.
3. **Leases are renewed in the queue.** After half a second of waiting, the second change was otherwise lost to a renewal.

Trips held in the simulation, without the client's, with 3 and with 16 clients:

| | Transfer | Update, `FOR UPDATE`, update |
| --- | --- | --- |
| Before | 4.0, 4.0 | 5 by the code |
| With the first | 3.5, 3.5 | 4.5 by the code |
| And the second | | 3.5, 4.5 |
| And the third | | 3.5, 3.6 |

The third gained nothing at first, because the lock that had just been granted was asked for a lease too.

## Measured

On 32 quiet cores, against 1579d11c. The later build also has the [changes for one busy table](one-busy-table.md) and rehearses a queue, so the gain is not this design's alone.

| A second | Before | After | PostgreSQL |
| --- | --- | --- | --- |
| TPC-B with 64 clients, three alternating runs, from second 4 | 2,490, 2,780, 2,410 | 3,170, 3,040, 3,650 | 8,060, 7,730 |
| From second 13 | 2,490, 2,880, 2,640 | 3,410, 3,320, 3,640 | |
| An ORM's payment with a round trip of 1 ms, one run | 22.8 | 21.4 | 106, with a standby |

TPC-B is at 0.43, where half is needed. Its eleven messages against PostgreSQL's four leave little to gain but wake-ups.

The payment is at 0.2, where 0.3 is needed, and **did not gain in that run.** On a crowded machine it went from 15.3 to between 16.7 and 18.0. By trips alone it should reach 6/18. Its nodes had not rehearsed,
so at such a rate their code was mostly cold, and the program that delayed the packets added to every hop. A trace of the packets showed no needless trip.

Later runs, with nodes that had rehearsed, show that [the order of turns](turns-together.md) does nothing for these loads, in which every holder waits for its client.
Three alternating runs on 32 cores, and one of PostgreSQL:

| A second | fd38b102 | 90447e7a | PostgreSQL |
| --- | --- | --- | --- |
| An ORM's payment | 31, 29, 27 | 28, 28, 27 | 112 |
| TPC-B | 3,620, 3,500, 3,660 | 2,880, 3,270, 3,690 | 8,520 |
| TPC-B as a pipeline | 8,920, 9,050, 9,140 | 7,880, 8,420, 8,940 | 11,780 |
| Its µs of processor time | 942, 932, 933 | 1,428, 1,201, 1,118 | 560 |
| Seconds that the host stole | 1, 2, 1 | 11, 4, 2 | |

All three targets are still missed. The later commit's slower runs are those from which the host stole most. The rise in processor time was not traced; one more node rehearses pieces in that commit.
The payment holds its row for 17.5 trips, which take 36 ms, where PostgreSQL's 6 take 9 ms. So a trip costs us 2 ms and PostgreSQL 1.5, and reaching 0.3 needs three trips fewer. Only the three draws have those to give.

## Not built

| Design | Would save | Why not |
| --- | --- | --- |
| Commit on the writer's chain, and pass the locks on at once | Nothing | The next holder's answer must still wait for the outcome, or its client could look through another connection and miss the commit. The way to that answer is proxy, writer, leader, follower, leader, writer, proxy: six messages, where a notice needs five. |
| The proxy guesses a serial value, and draws it beside the insert | 2 of a payment's 18 trips | A wrong guess locks a key that is another's, and a statement that fails early would draw where PostgreSQL does not |
| The leader sends a lone write's answer to its proxy | Half of its 4 trips | The writer still needs the outcome, so the leader would send a message for each write, and not for each batch |

## The model

`testing/model/notices.pml` has three transactions and any two upsets. All 5.8 million states hold. `Queues` plays the same orders on the real code.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| Only a commit that applied is announced | `NO_OUTCOME` | A holder builds on a rejected commit |
| A second copy frees only its own transaction's lock | `NO_NAMING` | A lost update |
| What was shown counts only under the same tenure | `NO_SAME_TENURE` | A client hears of a commit that came after it lost a lock |
| It must reach back to the last confirmation | `NO_OVERLAP` | The same |
| And forward to all that the answer tells of | `NO_COVERING` | The same |
