# A cold engine node stalled clients

**Showed.** An engine node that restarted under load held statements for 16 to 28 s, and a cold cluster of 68 nodes for 11 s.

**Cause.** A node that joined took its whole share at once, with nothing compiled or cached, and kept it however far it fell behind. Its queue for a thread counted as work, so the deadline did not end the wait.

**A first fix** made [that queue a wait](wedged-threads.md). Each statement then ended in time, but a client that sent it again still waited 18 s.

**Fix.** A node whose peers are busy asks for one sixteenth of its tables, in its heartbeat, and for more while its threads have no queue. It gives half back when they have.
The leader puts the shares in the fleet, so all proxies agree on each table's writer. The node judges itself: with a queue it is doing all that it can, whatever its peers' load.

| Longest wait with retries, at 70 transactions a second, the new node on a fifth of a core | First 12 s | After that |
| --- | --- | --- |
| All tables at once | 8.5 s | 5.8 s |
| In waves | 2.4 s | 2.1 s |

Each row is one run on three cores. The case that first showed it, at 6,000 statements a second on eight cores, ran twice with waves and still fails. Its probing clients waited at most 5.2 and 5.9 s with retries,
where they had waited 18. But its generator waited 42 s. The run that logged its progress was over 20 s behind before any node was killed, since the machine did not carry that rate.

**Cost.** Peers carry more for at least 8 s. Tables change writers more often meanwhile. Heartbeats and the fleet have a new field, within protocol 3.

**Test.** `WavesTest`, `FleetTest.aJoiningNodeGetsItsTablesInWavesUnlessItIsTheLast`, and the simulation's "lock through waves".

**A failed try** lost locks, which that scenario showed. A node that had once heard that its peer stood in for no table never asked it again, not even for a table that had been away.
That word now holds for one version of the fleet, so a node that has limped gets its tables back with their locks too.

**An independent try,** the promise check with four nodes joining, got one `40001` with no fault, in the second of a last wave. A node that a proxy chose before it had itself heard of the wave
took itself for a stand-in, and asked for no locks. While any node of its engine is taking tables, and for 30 s after, it now always asks. The scenario delays the engines' news, and failed before.

**Two more holes** showed in a later run of that case. The new node took all its tables for good when its busy peer dropped out of the fleet for a moment. By reading, it also skipped the waves if the peer was too busy to
answer at all. `JoiningTest` has both.

**Open: `cold-cluster`.** The case still fails, but before its kill. On seven cores of a busy machine the new cluster was over 25 s behind by the end of its warm-up, and bb3bc28b answered under a third of that warm-up's statements.
At 1,000 statements a second the generator waited 10.7 s in the warm-up, and at most 1.7 s from the kill on. Nodes that have not compiled their code carry a fraction of their rate, and when all are cold no peer can take their work.
Single statements ended within 9.7 s; the rest was the generator's own queue. `ColdStartTest` shows it.

Statements that are sent together cannot both finish and be answered in ten seconds while nodes are that slow, so they get `40001` with no fault. What [put their deadline off](cold-time-passes-for-work.md) is mostly mended.
A starved node still takes up to 1.2 s from the deadline to its refusal.

**An attempt that failed** had nodes run `WarmUp` before they serve. Sixty clients then each sent 100 updates in one string to a new cluster on one core, again and again. Each row is one run on a shared machine.

| Warm-up before serving | `up` took | Updates run by the deadline, of 6,000, in the first three rounds |
| --- | --- | --- |
| None | 18 s | 740, 1,692, 3,591 |
| 20 rounds, in proxies | 27 s | 235, 595, 2,057 |
| 1,000 rounds, in proxies and engine nodes | 59 s | 518, 4,116, 5,120 |

Every string of the first round was refused each time, and a restart would keep clients out three times as long. `WarmUp` does not reach sessions, sockets, the catalog's log or blob nodes. With no warm-up, all 60 strings finished in the fifth round.

**What followed.** [Rehearsals and caches](../../decisions/rehearsals.md) mended the statements sent together, if they can run in one piece. Other long strings, and a wholly cold cluster at most of its warm rate, are still open.

Found by: a developer, on many machines.
