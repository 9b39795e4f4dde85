# Writes in batches

**Problem.** Writes are an eighth of the ordinary day's statements and about half of its processor time. Each woke its session's thread, and started another at its writer.

Before anything was built, 128 clients of pgbench inserted into one table under async-profiler. In the proxy, the session's thread had 49% of the samples, and sending to clients 15%.
In the engine the write itself had 23%, decoding its request 6%, and its thread and `Job` about 6%. So the proxy had much to gain, and the engine little.

## What was chosen

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What does the writer run? | The ordinary keyed write. `WriteBatch.requestAt` gives the request that each entry stands for, so probes, cancels, the sweeper and a node's departure work as they did. | A piece of one step, or a path of its own, would be a second way to lock and commit a row. Each write still has a `Job`, but no thread. |
| A write that meets a lock | It is sent back without effect, and the general path waits. | Waiting needs a read point beside each update, as its snapshot, and a way to withdraw it at a flip. |
| No row, or an error | Sent back too. | An empty link in the chain would confirm them. It would save a second run, and is not built. |
| A late or lost answer | The session's thread takes the wait over, with the code of any lone write, before it looks at a message. | Running the messages again and joining the write at its Execute: the Parse could fail first, and report an error for a write that committed. |
| Rights and definitions | If none has changed for 10 s, the commit requires that none does. Otherwise the write waits for its round's read point. | Exact premises for each table and role cost look-ups for each statement, or one more cache. |
| A table that was not written lately | The round's read point opens its writer. | The general path would take every write to a quiet table, and most tables are quiet. |
| In a transaction | The network thread takes the step only if no wait can follow (`QuickSteps`). Anything else is undone and run again. | Making lock checks, seals and commits asynchronous would write each of them twice. |
| When does such a step begin? | At once, in a round of its own. | A paced round would keep its rows locked for up to 2 ms more at each step. The price is batches of about one. |

The early write of the general path stays. It serves the writes that must wait, pipelines, routines and version 6.
The two are tested against each other (`BatchedRequestsTest`), and against PostgreSQL (the detour `REHEARSED`).

## The model

`testing/model/batches.pml` has two guarded debits in one frame, answers that come one by one, a client that holds a row, and any two of a flip, a crash and a revoked right. All 997,639 states hold.
It fails without each of its eleven rules. One is new: when the request for a batch's further answers cannot be sent, that does not mean that the writes were not.
Steps in transactions are not in it. They follow the rules of `locks.pml` and `commit.pml`, and only tests cover their undoing.

## What each step gained

One proxy, one node of each engine and three catalog members on four shared cores, with pgbench at a fixed rate, a2096d5e and this build in turn. Cells are processor time for a transaction, in µs, over 4 s after 12 s of warm-up.
The machine was crowded, and the catalog, whose code did not change, shows how much the runs vary. The first run of inserts on a2096d5e fell behind, which made its batches larger.

| | | Proxy | Engine | Catalog |
| --- | --- | --- | --- | --- |
| Lone inserts, 3,000/s | Before | 173; 210 | 162; 211 | 287; 390 |
| | In batches | 126; 110 | 186; 154 | 425; 333 |
| Transfers, statement by statement, 600/s | Before | 911; 890 | 606; 527 | 1,578; 1,438 |
| | In batches | 811; 704 | 533; 541 | 1,435; 1,425 |

A lone write costs the proxy about two fifths less, and a transfer about a sixth. No gain shows in the engine.

**What stands in the way.** With inserts in batches, the largest part of the proxy's time is one `send` to each client (22%), and reading a request and finding its decision takes 8%.
The catalog costs more than the proxy and the engine together, and batches cannot change that: its commits were already sent together.
A transfer is four round trips to its client, two to a writer and three to the catalog, and at this rate each carries one statement. That was not profiled.

## What went wrong

- The first version compared a table's definition with its entry's position. They differ after a `GRANT`, so such a table's writes always took a read point. The test of a missed change showed it.
- A transaction that outgrew the limits of a batch stayed with its network thread, where a read would have missed its own rows. That was found by reading, and now has a test.
- A batch sent up to sixteen earlier parts with each write, where the general path has the writer keep them. `FailuresTest` showed the difference.
- The detour's first rehearsal could wait for a lock, and so took the wait or the cancel that was meant for the real run. A write that waits is no longer rehearsed, and generated interleavings do not take this detour.

## Not built

Inserts with a serial column or a foreign key, locking reads, reads of a transaction's own rows, and waits for a lock. TPC-B needs the last two.

## What the whole test suite found

- **A trip too many.** A batched write did without its read point only once no definition had changed for 10 s. The count of round trips showed 5 for a keyed write and 9 for a transfer, in place of 4 and 7.
  It now rests on the same narrow premises as the general path's early write. A transaction's write is still undone by any change of a definition, so its like then sit some runs out.
- **A slow proxy looked like an idle client.** A batched step was not timed in its session's budget, so the writer excused the wait of those behind its lock, past their 10 seconds.
- **A session that is ended during a batched `COMMIT`** is told the true outcome, where the general path says `08007`. That was kept.

The first of those fixes had a bug, which a tester found within minutes: a write went to the wrong table. A plan that similar tables share had looked up only the table that its name had meant, and not the earlier
schemas of the search path, or functions that could take a built-in's name. No read had needed those look-ups. It now makes the same ones as on the general path.
