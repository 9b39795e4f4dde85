# Waits on five cores

These runs had 13 nodes and their clients on five cores of a machine that others kept full. The promise check ran at its full pace, for which it asks for more than eight. No run found a lost write or a wrong row.
"Draft" is an early form of the fixes for [slow queues](../bugs/waits/piece-starves.md) and [the queue for a thread](../bugs/waits/queue-for-a-thread.md).

| Code | Run | Broken |
| --- | --- | --- |
| Before | Promises, seed 91106, no faults, 60 s | 22 refusals, and a gap in a sequence |
| Before | `faults --faults replace:all` | 68 refusals under `SERIALIZABLE` |
| Draft | Promises, 91101, the usual faults, 180 s | Waits of 10.2 and 11.7 s |
| Draft | Promises, 91104, `replace` | 22 refusals, and gaps |
| Draft, with no optimising compiler | The same | 47 refusals, and gaps |
| Fixed | `faults --faults replace:all`, seeds 1 and 2 | None. The longest stalls were 8.7 and 8.3 s. |
| Fixed | `faults --faults replace:one-of-each`, twice | None |
| Fixed | Promises, 91106, no faults, 60 s | None |
| Fixed | Promises, 91101, the usual faults, 120 s | A login took over 3 s just after all nodes had started. The longest short wait was 9.2 s. |
| Fixed | Promises, 91105, `zones`, 100 s | None |
| Fixed | Promises, 91104, `replace` | 35 refusals, 34 of them payments, and three gaps. The longest short wait was 9.4 s. |

Eleven further runs of 22 s, without faults, were only for tracing and were not judged. The old code had 0 to 15 refusals in three of them, and the drafts 0 to 11 in the seven that were counted.
