# The independent check after the last fixes

Each run had eight cores, half the usual pace, and up to three others beside it. None lost a write or gave a wrong answer.

| Build | Seed | Seconds | Faults | Verdict |
| --- | --- | --- | --- | --- |
| Before [the fixes to a writer's chain](../bugs/transactions/lost-link-passes-for-committed.md) | 140311, which had [broken P55](../bugs/transactions/deadlock-made-by-a-failure.md) | 300 | The usual | Held |
| | 150102 | 120 | None | Held |
| | 150103 | 180 | `replace` | Held |
| | 150104 | 180 | `zones` | Held |
| | 150105 | 180 | `stop,restart` | **P143 broken once** |
| With all of them | 150301 | 300 | The usual | Held |
| | 150302 | 120 | None | Held |
| | 150303 | 180 | `replace` | Held |
| | 150304 | 180 | `zones` | Held |
| | 150305 | 180 | `stop,restart` | **P143 broken once** |

A further run, 150201, was stopped after its start, because a newer fix had come. Neither broken run was repeated, and the check was not changed.

- **150105 met a real limit.** A transaction had a cursor open for over 150 s on a proxy that was told to stop. `node stop` waited its two minutes, and then killed the proxy. It is now among the known issues.
  Waiting for ever would let one forgotten transaction block a stop, and a longer default would only move the limit.
- **150305 seems to be the recorder's mistake.** An importing client connected to the own port of proxy-1 at 89 s, while that proxy was stopped, which P143 allows.
  The error was caught inside the exporting client's operation, and so was recorded with its proxy, proxy-2, and its last answer's time, 3.8 s. Nobody else has confirmed this reading.

Of [the project's own scenarios](../../docs/develop/fault-tests.md), `batches` and `lake-snapshots` held on the last build too. `backup` and `dead-member` held on a1eb202dc. The other three ran only on earlier builds.

**No run of this check showed the doubled write.** It needs a rejected commit beside a piece over two writers, and we infer that these faults seldom bring the two together. Spoiling one link in ten showed it within 15 s.
No test in CI injects such rejections on running nodes.
