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

## A second attempt

| Finding | Change | By itself |
| --- | --- | --- |
| The table's `Locks` monitor had 99% of the engine's waits, three quarters of them by requests that had just arrived. A virtual thread leaves that queue by two wake-ups. | It is a lock that spins first | Not timed alone |
| A member's network threads handed Raft's steps to its own thread once those took a fifth of the time. That adds two wake-ups to each. | They do up to half | Not timed alone |
| Each row's encoding looked its schema up by value, for about 1.5% of the engine's time | A writer keeps it | Not timed alone |

The crowded machine could not tell any of these from noise. Together, on 32 quiet cores, in three alternating runs of `STEP_SECONDS=4 writes.sh`:

| Inserts a second, and µs for each | 1579d11c | With them | PostgreSQL |
| --- | --- | --- | --- |
| 200 clients, from second 4 | 31,100, 29,500, 30,200; 325 | 34,200, 33,900, 36,000; 303 | 75,600, 70,500 |
| From second 13 | 35,200, 31,200, 38,200; 274 | 35,300, 38,200, 44,400; 226 | |
| 50 clients | 18,800, 17,700, 18,800; 431 | 17,700, 19,700, 22,900; 399 | |

That is about an eighth, and the host was a little quieter in the later build's runs. **We had expected the monitor to be the limit, and it was not.** The target of PostgreSQL's rate is missed by half.

With 50 clients an insert already takes 2.5 ms, and PostgreSQL's rate would need 2.7 ms with 200. So no one serial stage explains the gap. An insert crosses eight sockets and a sync, and by the code
it changes threads up to ten more times inside the nodes. The catalog alone takes 1.4 ms of that at such rates.

## Left

None of these was tried:

- A member could keep all of Raft's connections, and those of the writers, on one loop.
- An engine's connection to the leader could have a loop of its own. Batches and outcomes now wait behind requests.
- Looking the new key up in each run is a tenth of the engine's time. A filter for each file would spare most of that.
