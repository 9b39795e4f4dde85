# Replacing a node while it serves

Stopping an engine node cost its locks and its running statements, and a stopped proxy's peers had to take its clients.

| Option | Outcome |
| --- | --- |
| Give the work to peers, stop, and start | Kept for `node stop`. Every table moves twice, and the only node of a role has no peer. |
| Both processes share one port and one identity | Rejected. Engines ask a proxy about its transactions, and only the right process knows. |
| Pause every session between transactions, then switch | Rejected. The stall is as long as the longest transaction. |
| The successor takes another name | Rejected. Tables are dealt out by name, so other nodes' tables would move too. |
| The successor has the same name, on a spare port | Chosen. The fleet tells members apart by name and address. |

Namesakes tie for each table, and the one that is still taking its share wins. So the waves of a joining node needed no change, and if the successor dies halfway, the old process simply has its tables again.

A new writer asks for a table's locks at its first request. An idle transaction sends none, so a leaving node has each new writer ask. That transaction's proxy
knows only the old node. When it frees a lock and finds that node gone from the fleet, it tells every engine node.

`restart` does not wait for old processes. Otherwise one forgotten transaction would hold up an upgrade, or an operator would have to end it.

Nodes were first replaced two at a time. Each pair then needed rehearsals of its own, and under the fault workload on four busy cores a restart was not done after 240 s.
A whole zone now starts together and shares one; the same workload's restart took 147 s.

## Plans that differ between builds

Engine A binds each statement again, and refused one whose plan hash was not the proxy's. So no release could change a plan's records.

Dropping the check is wrong. Two texts may have one hash in the old build and differ in the new one, and the engine would run one's plan for the other. Keeping every plan by
its text during an upgrade is right, but would bind each shape again for each of 40,000 tables. So only a plan that does differ is kept for its text alone, and only if its slots, parameters and
results agree. Within one build a difference is still refused, since there it is a bug.

## Runs

All were on four cores of a crowded machine, with the default 13 nodes.

| Run | Result |
| --- | --- |
| Upgrade from e2f03efa to bcc476e6 and back, from their archives. One message differs. 60 connections sent 300 statements a second while all 41 tables moved 183 times. | 103 s and 112 s. Of 72,815 checked statements none was wrong, failed or refused. The longest wait was 1.28 s, against 0.30 s before the restart. |
| `turntable faults --faults replace:all --count 1 --clients 6`, at aa190ed6 | No connection ended in 25,594 operations. One reader lost its table lock, with no node stopping within 10 s of it; the cause is not known. The workload fills the cores, and its longest stall was 9.7 s, against 2.1 s before. |
| 150 seeds of `ReplacementSeeds` | 175 engine nodes replaced and 81 stopped, with no promise broken |

## Under peak traffic

`testing/benchmarks/stalls.sh` and the logs of a run in three zones showed four causes of stalls.

| Cause | Change |
| --- | --- |
| Rehearsing processes had as much of the processors as those that served | They lower their session's priority until their turn. |
| A zone's proxy, engine nodes and catalog member all went live in the same second | They take over in turn. |
| After one late answer, all remaining sessions were offered again at once, and failed again | Sessions go slowly at first, wait while offers are slow, and are never all offered together. |
| A leaving engine node tried only three times to pass its tables on, and a flip could fail each try | Failed tries do not count, for up to ten seconds. |

The peak day ran at 20,000 statements a second on a quiet machine, while 1,000 tables moved back and forth. Its 17 nodes and the generator kept 25 of 32 cores busy. Each figure is one run's longest wait, and no answer was wrong.
The changes were measured together, and before the slow first sessions, the longer rehearsal and [coaching](rehearsals.md#the-clusters-own-statements) were added.

| The leader's zone is | Before | After |
| --- | --- | --- |
| Restarted | 36 s, with 133 statements unserved | 1.6 s, with none refused |
| Upgraded from the first build to the second | | 2.9 s, with none refused |
| Frozen, and its proxy killed; then back | 3.2 s; 1.3 s | 3.3 s; 0.9 s |
| Killed; then back | 2.1 s; 1.1 s | 4.6 s, with one refusal that was not traced; 0.9 s |

The waits of over a second that remained in the restart all fell within the engine nodes' waves.

`turntable faults --faults replace:all --count 1 --clients 6` then failed twice, on five cores that a whole test suite was using too. It had 18 and 12 refusals that it does not allow, and those that it printed came from the deadline.
In the second run, statements had waited 5 s before the restart began. Engine nodes lost touch with the catalog in both, and whether they lacked processors or memory is not known.
The first restart also passed its four minutes, since each rehearsal ran to its limit at the low priority. That limit is now 36 s.

[Loading ahead](loading-ahead.md) says what was then done about the waves.
