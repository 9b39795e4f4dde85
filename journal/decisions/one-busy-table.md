# Inserts into one busy table

**Problem.** With 200 clients on 32 cores, single-row inserts into one table ran at 32,800 a second, against 70,200 for one PostgreSQL node.

**How we looked.** pgbench with 128 clients and random keys, one proxy and one engine with four loops each, all on four cores of a crowded machine. We profiled processor time and waits for monitors.
Such a cluster is short of cores long before it meets any serial limit. So these runs show costs and contention, and not the rate that a large machine reaches.

## The roofline

A commit must pass three serial stages. The figures are from those profiles, where batches were small.

| Stage | µs for a commit | Allows |
| --- | --- | --- |
| The writer's chain, under its lock | 2 to 4 | 250,000/s or more |
| Each member's state machine | About 3 | 300,000/s |
| Adding the row to the writer's tail | 3 to 4 | 250,000/s |

The rest can be spread over cores: about 70 µs in the proxy, 65 in the engine, and 100 in the catalog, which falls to 35 to 50 once entries are large.

## What we found

| Finding | Change | By itself |
| --- | --- | --- |
| A whole batch was encoded under the batcher's monitor. A writer that met it lost its carrier while it held the chain's lock. | Callers use a queue with no lock, and one thread at a time sends. | It was 52 to 92% of the engine's waits for monitors, and no longer shows. |
| One loop gets all outcomes. It also freed the locks, encoded the replies and added the rows to the tail, and was 1.9 times as busy as the others. | Those steps run on the request's own loop. | Moving only the first two left it at 1.9. The third was a fifth of that loop's time. |
| Each early write took a read point beside it, in case it had to run again. | An insert reads no snapshot, so it asks only once it has waited. | Timed only with the next. |
| Each commit carried ten [premises](early-write-premises.md). | One condition stands for them while definitions are still. | The two took the catalog from 137, 135 and 86 µs to 100, 102 and 82. |
| A flush kept only small files in the cache, so the next insert into each page waited for a blob node. | A merge keeps its files, up to a sixteenth of the cache. | Not timed. A test counts the requests. |
| A flush fetched 10,000 versions, which one loop encoded and another decoded. | Tails of over 1,000 versions are packed and unpacked elsewhere. | Not timed. |

## Wrong guesses

- We expected tails and flushes to matter over many tables. On Ledgerline with 2,000 tables and one node of engine A, fetching tails was 0.2% of the engine's time and flushing another 0.2%.
- We blamed the disk for waits of 20 ms. Traces showed under 1 ms of syncs. Half was the queue for a place in a proxy that had only one loop, and the rest was waiting for a core.

## Left

The table's `Locks` monitor is taken five times for each insert, and is now most of the waits. Looking the new key up in each run is a tenth of the engine's time; a filter for each file would spare most of that.
