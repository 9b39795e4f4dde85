# Confirming a read point

Every statement waits for a log position that a majority has confirmed, and leases are ruled out because they trust clocks.

The library's barrier takes two round trips in a row, passes through three Raft threads, and shares each follower's one request
in flight with commits, so it waits for syncs. Instead the client asks the leader for heads and the other members for their
terms, all at once, and each answers on its network thread.

| Read points, p50 / p99 ms | Barrier | Direct |
| --- | --- | --- |
| 2,200/s, beside 300 commits/s | 0.68 / 2.0 | 0.24 / 0.42 |
| 44,000/s, beside 6,000 commits/s | 2.6 / 5.3 | 0.25 / 0.62 |
| 2,000/s, beside 45,000 commits/s | 5.5 / 43 | 0.39 / 2.7 |
| Leader's CPU in the first row, cores | 0.77 | 0.35 |

These are consecutive runs on a shared 32-core machine, at a load average of 19 to 26. An earlier pair, at 32 to 38, gave p99s of
6.1, 8.7 and 70 ms against 3.5, 3.1 and 5.0. The price is a message to every member for each round; callers that wait together share one.

A network thread now asks only enough members for a majority, and the rest if those take a millisecond. Where they often do, as between zones,
it asks all at once. At 2,500/s that took the catalog's network threads from 3.7 to 3.0 wake-ups a statement. The cluster simulation has no
network threads, so it covers the counting of answers but not this timer.

## Without the lock

The leader answered under the monitor that applies commits. So a network thread waited whenever the applying thread had lost its processor, and a round of 300 tables held commits up for 0.1 ms.
Each command now publishes the tables that it changed, stamped with its position, and then the position (`PublishedTables`). A reader takes that position, and for each table the newest record at or before it.
Publishing happens under the monitor, so nobody can learn of a commit that a later read point lacks. A large flip's records are made beforehand, and stay unseen until their position is published.

| A program with 40,000 tables and rounds of 300, on a crowded machine; two runs each | Under the monitor | Published |
| --- | --- | --- |
| Answering, encoding, decoding, µs | 83 to 193; 32 to 69; 39 to 113 | 127 to 195; 46 to 95; 57 to 112 |
| Answering beside 64 commits each 4 ms: p99, µs | 772, 910 | 1,014, 876 |
| A commit, µs | 8.7, 10.6 | 10.4, 9.5 |

**No gain shows there.** Encoding did not change, so its spread is the noise. The time is cache misses, about 1 µs for each table from leader to client, which is why the reply keeps its boxed maps.
A first version with a `ConcurrentHashMap` had six misses a table, and its median was a fifth slower than the monitor's. The expected gain is in the tail of a full machine, and is not measured yet.

| Considered | Why not |
| --- | --- |
| Read optimistically, and take the lock if a command came between | With hundreds of tables and 12,000 commits a second, one nearly always does |
| Link each position forward to the next one's changes, and let the collector trim | One dead link in the old generation keeps all later ones |

## Why it is safe

A commit that a later leader acknowledged before the round began has moved a majority into a later term. So if a majority reports
no later term, there is none, and the answers need not come in any order. Two more conditions are needed:

- The leader answers only after applying its own first entry, and so every commit of earlier terms.
- A suspect member's term does not count, since an old disk would confirm an old leader.

[fence.md](fence.md) shows each of these failing when it is taken out.
