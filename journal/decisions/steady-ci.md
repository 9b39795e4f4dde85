# A CI that does not fail by chance

**The problem.** Eight full runs in a row each failed one or two tests, mostly different ones, and a run took 16.5 minutes. Some failures were races in the product. Others came from tests that began before a proxy
had heard of every node. Also, thirteen nodes share one JVM beside other test processes, and any pause of a second is a fault to them.

**What we chose.**

- Fixtures wait until every proxy lists every node.
- Tests of answers run in processes where `TimeLimits.PAUSE` is five seconds. It is added to each limit that declares a node failed, and to the deadlines that must contain those. A test has to ask for this, so a new fault test cannot get it by accident.
- The jobs run side by side, and the tests with real limits have half of the cores.
- Fixtures take ports above 20000. Clusters that people start by hand make no claim on their ports, and were in the same range.

**What we did not choose.** None of these was built.

| Option | Why not |
| --- | --- |
| Retry a failed test | It would have hidden the real races |
| Pass the limits to each node | They are read at some 60 places, many of them constants. The two kinds of test need separate processes anyway, to get separate cores. |
| Multiply every limit | Some are intervals of polling, so healthy statements would wait longer |
| One PostgreSQL for all tests | Roles and server settings would leak between tests. Starting and stopping one takes under two seconds. |

**Times.** The first whole run, on 212e0866, took 1,091 s. It shared its 32 cores with other builds and clusters, at a load average of up to 180, so it does not tell how long a quiet machine needs.

| Job | Seconds | Result |
| --- | --- | --- |
| `models` | 289 | Passed |
| `lint` | 333 | Stopped at a warning |
| `spark` | 502 | Passed. Alone on four cores it took 96 s. |
| `units` | 627 | Passed |
| `simulation` | 667 | The drills ran out of their 360 s. Alone they took 145 s. |
| `answers` | 783 | Passed |
| `faults` | 1,086 | 6 of 746 tests failed |

No test that tolerates pauses failed at that load. Of the six others, one was a mistake in the new fixture, which reached a proxy by a host that its certificate did not name.
`OverlappingWritesTest` also hung when run alone, so load was not its cause, and `QueueOrderTest` failed beside it. The other three, in `EngineAOffTest` and `GeneratedInterleavingsTest`, got `40001` or `08007` in place of an answer.
They did not repeat with their cores to themselves, so overload is the likely cause, but that is not proved. Since then `lint`, `models` and `answers` run at a lower priority.

In the second whole run, on 24 cores beside other work, only `GeneratedInterleavingsTest` failed: four statements got `40001` in a lock's queue. Starting the longest tests first had put it beside the main job and
the faults command, on 12 cores. Alone on eight, 72 scripts took 22 s, against 20 s on c0b366e6. It now runs by itself, unchanged.

## From fourteen minutes to under twelve

On a quiet machine of 32 cores a run took 800 to 893 s. The half without fault tests was full to the end, and the other was about half idle. We expected slow paths in the product,
but the profiles of the longest classes were flat. The time went to the JDK's optimising compiler, and to clusters that merely existed.

These are processor seconds, from one run each on four cores that other work also used.

| Work | The JDK's defaults | Less inlining | Only the quick compiler |
| --- | --- | --- | --- |
| Eight random schemas | 258 | | 136 |
| Ten stormy seeds of the simulation | 87 | 60 | 44 |
| Ten drills | 140 | 95 | 80 |
| Error Prone, as far as the proxy | 504 | | 355 |

The last two columns of the first three rows also had huge pages, and the schemas the serial collector. Those were not measured apart. In the drills, the optimising compiler's own thread took 56 s with the defaults
and 20 s with less inlining. Without it, the simulation's thread took 70 s against 69, since code that is being profiled is slow too.

So tests of answers, short simulations and Error Prone use only the quick compiler. Fault tests, unit tests and long simulations keep the optimising one, with less inlining.

An idle cluster of thirteen nodes in one process took 0.28 of a core, nearly all in 1,700 wake-ups a second. A test that waits for a processor thus uses more of one. The tests of answers had run at a low priority
beside sixteen simulations. They now run at the usual priority beside five.

Three smaller changes: the jobs copy one build, which saves 60 processor seconds each; the cases run in two processes; and the generated interleavings, which went before the other fault tests, run beside them on a quarter of the cores.
At first they took whichever half was free first. But they use under four cores, so most of the machine would have waited for them at the end.

| Not chosen | Why |
| --- | --- |
| Several cases at once in one process | Its clusters share one memory account, so a case could get another's `53200` |
| Closing the shared cluster after each class | Starting it again takes 1 to 2 s, for each of some fifty classes |
| Other jobs at idle priority on the fault tests' cores | Not tried. A failure there could then always be blamed on them. |

A whole run beside other work, at a load average of 200, took 1,289 s and failed in ten classes. Twice, tests in different processes failed within the same seconds, with commits that took too long, and one catalog
blamed its disk. So the tests of answers now keep their clusters and oracles in memory. That the disk was the cause is a guess, and with a calm disk it saves nothing: 117 cases took 115 s against 116.
