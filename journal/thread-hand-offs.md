# Where a short statement's time goes

**Problem.** At 2,500 statements/s on a quiet 32-core virtual machine, the baseline's median read took 2.6 ms and its p99
during the move 11 to 14 ms, while a cached look-up in storage takes 3 µs. The proxies used 1.75 ms of processor time for
each statement, against about 50 µs when saturated.

**How we knew.** async-profiler on a proxy doing 1,500 inserts/s on an 8-core virtual machine put 52% of its samples in the
kernel, and 24% in `finish_task_switch` alone. `/proc` showed 8 context switches for each statement in the proxies. A read
crosses about 13 threads between the client's two socket calls, and on these machines waking an idle processor costs
100 µs or more.

## What was tried

The 8-core machines varied by more than two times between runs, so only pairs from one machine are given, and small
differences mean little. Figures are read p50 / p99 in ms.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Lifting pgJDBC's `('5'::int8)` literals, so that simple-protocol clients share plans (shared machine, full size, in the move) | 7.3 / 47 | 3.6 / 24 | Yes |
| Running a virtual thread on the network thread that wakes it (`EagerThreads`; 8 cores) | 1.02 / 5.3 | 0.87 / 5.7 | Yes, for the median |
| Four carrier threads in each node in place of 32 (32 cores, one 12 s sample) | 2.6 / 9.8 | 1.8 / 8.3 | As three times a node's share of the cores |
| G1 with huge pages in place of ZGC (32 cores, one sample) | 2.6 / 9.8 | 2.0 / 20 | No |
| The same on 8 cores, two pairs | 1.4 / 6.8 and 1.3 / 8.1 | 1.9 / 12 and 0.8 / 5.7 | No |
| Generational Shenandoah (8 cores) | 1.35 / 5.6 | 2.1 / 14 | No |
| ZGC every 5 s, keeping its memory (8 cores) | 2.3 / 11 | 2.0 / 16 | No |
| Lower thresholds for the optimising compiler (8 cores) | 2.4 / 11 | 2.3 / 11 | No |
| The quick compiler alone (8 cores) | 3.2 / 13 | 5.6 / 22 | Only where nodes crowd the cores |

`EagerThreads` came in with bd9e9d2; its parent has plain virtual threads. It needs the JDK's unpublished scheduler hook.
Its first draft ran the thread inside `unpark`, which is unsound when the caller holds a monitor; queueing it on the event
loop in turn could deadlock on a `ReentrantLock`, so a thread that waits for a lock always goes to the pool.

## Wrong guesses

- That the collector set the floor. It is about 7% of a proxy's time.
- That ZGC could be left alone. It fills its whole heap before it collects, and several clusters ran a 128 GB machine out of memory. It now collects every second.
- That one setting fits every machine. On two cores, thirteen optimising compilers and collectors left waits of 15 s at 156
  statements/s. With the serial collector, the quick compiler and a quarter of that rate, the short p99 is 31 ms.

## Warm-up

A minute after a start, a third of a proxy's time is still compilation, and engine B used to meet its first client entirely
cold. A migration now repeats live statements on B before the first wave. Its effect was not measured on its own, and it
does not warm B's commit path.

## Not tried

Writing to the socket from the calling thread, starting a read while its read point is on the way, and loading compiler
profiles ahead of time. Each removes wake-ups or warm-up from the path above.
