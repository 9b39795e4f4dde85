# A CI that does not fail by chance

[CI as tasks](ci-tasks.md) has since replaced the layout of jobs below.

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
