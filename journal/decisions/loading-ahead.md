# Loading tables before they come

## The problem

[Between machines](../runs/three-zones.md), a restart held statements for up to 2.8 s, and most slow traces were in a new engine node. After a zone's loss, payments waited 1.4 to 1.8 s inside their new writer.
They waited 1.6 s there again when the zone's own node took them back.

We first thought that the pool's threads were blocked on the network. They are not: a request's thread is virtual, and leaves its carrier while it waits. In two recordings of a node that took over a killed peer's tables, no thread was pinned for 2 ms.
So the queue was presumably work: decoding, replaying tails and compiling, in code that was itself not compiled.

The logs showed a second cause. Twice, a successor gave half its tables away after its predecessor had gone, because of one stall. They went to peers that had never read them.

## What was done

| Option | Outcome |
| --- | --- |
| A larger pool | Rejected, as no thread was blocked |
| More [coaching](rehearsals.md#the-clusters-own-statements) | Now 30 s. But it reaches only the tables that happen to be used meanwhile, and no piece. |
| A new node loads every table that it will own | Rejected. Most may never be read, and an engine has no definitions of its own. |
| It loads the tables that its peers have used (`Inheritance`) | Chosen. The first wave waits for that, for 20 s at most. |
| Every table stays loaded in a second zone | Rejected. It would halve the caches. |
| Busy tables do (`Deputies`) | Chosen. Their backlog grows fastest. With one zone, nothing is sent. |
| Deputies and new nodes rehearse a busy table's pieces, as the other engine does | Chosen |
| A successor keeps its tables once its predecessor has left | Chosen |

## Runs

**The gain has not been shown.** Five cores could not carry a rate at which the old build stalls. The peak day ran at 600 statements/s on 3,000 small tables, with 8 ms between nodes and the machine's load at 35 to 50.
Each figure is one run's longest wait, and no answer was wrong. The changes were measured only together.

| The payments' writer is | fd38b102 | 538dbe25 |
| --- | --- | --- |
| Left alone | 99 ms | 220 ms |
| Replaced | 161 ms | 209 ms |
| Killed, with a blob node | 240 ms | 168 ms |
| Back | 152 ms | 136 ms, in its first 7 s only |

The successor loaded 1,093 tables in 5.7 s. In another try, beside a whole test suite, 1,188 took 25 s, and the node then fell behind in its waves.

An upgrade from fd38b102 to 538dbe25 and back followed the runbook, from the archives, in three zones with TLS and HAProxy 2.6. The peak day ran at 300 statements/s on five cores while its tables moved 363 times.

| Step | What clients saw |
| --- | --- |
| The upgrade, 300 s, beside a whole test suite | No connection ended. The longest wait was 8.3 s, and had been 8.4 s before it. |
| A zone cut off for 14 s | HAProxy dropped that proxy's clients after 4 s. The longest wait was 5.2 s. |
| The rollback of the first two zones, after which the traffic ended | No connection ended. The longest wait was 0.83 s. |

Of 157,134 statements none was wrong, and one was refused. Six listeners heard every notification once and in order while they were connected, through both restarts.

`turntable faults --faults replace:all` still fails on five cores that its workload fills, with 49 refusals. Statements had waited 5 s before the restart.
Nearly all the long waits ended in its first 30 s, while the first successors rehearsed and before any took a table. Loading ahead cannot help there.
