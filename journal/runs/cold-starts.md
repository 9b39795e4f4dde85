# What a cold cluster spends its time on

Five nodes and the generator shared four cores of a busy machine. The cluster started on 300 tables that it had kept, with its code caches and a rehearsal of four seconds, and 200 connections sent their full rate at once.
The nodes had the inlining and the compile thresholds of a large machine, but G1.

## Half is cold code, and half is cold plans

One run each, for the first ten seconds at 300 statements a second. The plans were made cold by changing the role's search path.

| | The proxy's processor time for a statement, without the compiler |
| --- | --- |
| A new process, three runs | 2,150 to 3,000 µs |
| A warm process with no plans | 1,460 µs |
| A warm process with its plans | 760 µs |

By async-profiler, a new proxy spent 21% binding, 8% rewriting for B's checks and 12% in the interpreter. So even perfect compiled code would leave it twice as slow as a warm one, until it has planned the busy statements.

At 2,000 a second the proxy's compiler took 32 s of processor time in the first minute, after 15 s in the rehearsal, and the engine's took 19 s after 11. Both then fell to a fifth of a core or less.
Little of it was done twice: 3,700 optimised compilations were of 3,126 method names.

**The generator is cold too.** Its own compiler took 8 to 11 s in the first ten, which is more than any node's. A run that shares the machine with it overstates how far a new cluster falls behind.

## Options, at 2,500 statements a second

The same build answered 48,000, 51,000 and 73,000 in three runs, two of them with a profiler or a log, so the machine's noise hides any gain of under a half. None was kept.

| | Answers in 30 s, of 75,000 | Nodes' compilers in those 30 s |
| --- | --- | --- |
| As it is | 48,000; 51,000; 73,000 | 38; 38; 41 s |
| No delay before trained methods are profiled (`Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` at 1) | 41,000 | 38 s |
| Less inlining, as crowded machines have it | 67,000 | 30 s |
| No optimising compiler | 73,000 | 2 s, but the statements took half as much again |
| Scenes that must be planned anew, in the rehearsal and the caches | 75,000; 49,000 | 41; 40 s |
| Those, with caches trained for 30 s in place of 6 | 54,000 | 37 s |
| Those, with less inlining | 67,000 | 31 s |
| Those, with `Tier0ProfileDelayFactor` at 1 | 39,000 | 38 s |

The new scenes were also run three times in turn at 300 a second. The proxy took 2,210, 2,280 and 3,600 µs, against 2,220, 2,150 and 3,000 without them. They are in the commit "Rehearse statements that must be planned".

Less inlining saves a fifth of the compilers' time. What it costs a warm node is still not measured, so large machines do not have it.

## The caches must exist

On a quiet machine of 32 cores, a new cluster with 10,000 tables was seconds behind at 3,000 statements a second without the code caches, and 35 ms with them. A rebuild, or another build of the JDK, left nodes without them.
The launcher now makes them before `restart` and `demo`, and before a checkout's `up`.

## What stands in the way

JDK 25 stores profiles but no compiled code, so each process pays for its compiler again. A new proxy has no plans, and nothing passes it the busy ones. `cold-cluster` stays open.

## A restart at a light load

Eleven nodes on those four cores were all restarted, in 131 s, under 500 statements a second on 200 connections. None of 79,625 failed, and the longest short statement in the timed part took 104 ms. That is one run, at far less than the load that showed 2.8 s.
