# Where a short statement's time goes

**Problem.** At 2,500 statements/s on a quiet 32-core virtual machine, the baseline's median read took 2.6 ms and its p99
during the move 11 to 14 ms, while a cached look-up in storage takes 3 µs. The goal is a p99 of 2 ms for reads and 5 for writes.

**How we knew.** async-profiler put 30 to 50% of a proxy's samples in the kernel, mostly waking other processors. A read
crossed about 13 threads between the client's two socket calls. Timers around each stage, on 12 busy cores with the log in
memory, gave these medians: a read point 220 µs, a key look-up 56 µs in the engine but 390 µs as the proxy saw it, and a
Raft round 560 µs with no disk in it. So each thread that must be woken costs about 110 µs, and the work between is cold in
the processor's caches.

## What was tried

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Lifting pgJDBC's `('5'::int8)` literals, so that simple-protocol clients share plans (read p50 / p99 ms) | 7.3 / 47 | 3.6 / 24 | Yes |
| Running a virtual thread on the network thread that wakes it (bd9e9d2; 8 cores) | 1.02 / 5.3 | 0.87 / 5.7 | Yes |
| Running a whole burst of them there (3d5f5e8; proxy CPU for a look-up, two runs each) | 89, 92 µs | 48, 60 µs | Yes |
| Polling (`Polling`; quiet 32 cores, one run each; read p50 and short p99 in the move) | 1.1, 7.6 ms | 0.5, 6.1 ms | Yes |
| Two network threads in place of one (the same, at 2,500/s) | 0.5, 6.1 ms | 0.6, 6.8 ms | In proxies only, three |
| The same at 25,000/s, not moving (short p99) | 2,345 ms | 26 ms | |
| Zero-filling the log ahead, so that a sync changes no metadata (median sync, three pairs, outside Turntable) | 327 to 357 µs | 276 to 302 µs | No: too little |

Polling is a real trade. It kept 13.7 cores busy where 5.8 did the work, to halve the median and take a fifth off the p99.
It is on because the p99 is what counts here, and it stops by itself when a node is idle or the machine is 70% loaded.
d4f1f54 has it off by default.

`EagerThreads` needs the JDK's unpublished scheduler hook. Its first draft ran the thread inside `unpark`, which is unsound
when the caller holds a monitor; queueing it on the event loop in turn could deadlock on a `ReentrantLock`, so a thread that
waits for a lock always goes to the pool. That pool was the JDK's until two long jobs on two carriers stalled short writes
for 54 s: a carrier takes a thread that gave way straight back.

Part of the wait was the load generator's own. Its virtual threads were woken through two pollers, its collector paused, and
it checked dashboards under a lock that timed statements needed. Those were mended along the way, so a comparison with the
baseline's own generator flatters the server by a few tenths of a millisecond.

## The limit

The p99 of short statements is that of the slowest fifth of the writes, the transfers. One takes three round trips to the
client, two read points, two writes, a seal and a commit: 20 messages and a sync in a row. For reads, what is left of the tail
is [collections](collector.md), statements that must be bound, and a first touch of a table.

At 40,000/s two proxies fell behind with two network threads each. With the load generator, which takes about 300 µs of
processor time for each statement, 50,000/s would need about 37 cores, by an estimate from 9,000/s.

## Not tried

- Sealing a transaction's part when it is staged, which would save one of a transfer's round trips. The catalog's checks
  would keep it safe, but it must not starve a commit that lists no keys.
- Starting a read while its read point is on the way. It would help the median read, and no write.
