# Checks of the fixes for B286 to B347

## The first full CI

It ran on e4226593b, on 19 cores of a machine whose load average was 50 to 100.

| Failed | Cause |
| --- | --- |
| The lint | Two warnings, both fixed |
| `ClusterSimulationTest`, one stall of a lost zone | [A proxy heard late of a table's new writer](../bugs/waits/refused-until-next-heartbeat.md) |
| `FaithfulDumpsTest`, two cases | [A stored cast to a row](../bugs/rights/row-type-locks-table.md) no longer blocks what PostgreSQL allows. The test was replaced. |
| `LakeWritersTest.aLinkDoesNotLeadOutOfAFolder` | The command found no majority of the catalog in time. The class took 615 s on two crowded cores. Not traced further. |

Outside CI, `CrowdedPiecesTest` failed once on crowded cores: only 5 of its 12 rounds could be compared. That was not traced.
At a load average near 100, a case of `counted-calls.txt` once counted five calls for four on engine B. A statement that ran again after a slow engine call would explain it, but that was not shown. It passed on a quiet machine.

## The second full CI

It ran on 001242a46 in a fresh clone. `CarriedStateTest` lacked two flags of a running cursor, and `ModuleDependenciesTest` found a new cycle between the packages of views and tables. Both were mended afterwards.

## New testers

Model testers tried each group of fixes on real processes. Their finds are in `bugs/`. Several were regressions of the fixes themselves, in the barrier for views, in detaching a partition, in locks of moved rows, in memory for short reads, and in the lock of a row type.

| Recorded load on e4226593b | Result |
| --- | --- |
| Seeds 701 to 713: 571,000 statements and 74,000 write commits, with flips, faults and planned stops | Ten held. 702 drew `0A000` from the tester's mix, and 712 had one refusal after 10.7 s; both histories held. In 705 rows forked, apparently as its mix had writers with and without an advisory lock. The corrected mixes held. |
| 1,400 writes and 7,000 reads of rows up to 9 MB, against a model | No mismatch |
| Upgrades from a4f7e0ac and e0207af34, back, up again and `finalize` | Answers and dumps matched, and none of 7,200 inserts failed. |
| On 39756eb6e: 17,000 random statements on large rows, and 8,200 pipelines, under flips | All matched PostgreSQL. |

**Leads.**
- Once in 18 trials, two tables lost their locks when two engine nodes stopped together while a third rejoined. Three repeats held.
- A pipeline of 45 statements of 0.3 s each sometimes gets `40001`, in e0207af34 too.
- `Writer.recall` once turned a `NoSuchElementException` into `08007`.
- By reading, `CodingMemory` keeps its turn while it fetches a page, and two long compactions can keep a flush of wide rows waiting.
- By reading, the files of loads that roll back can fill a backup's destination until they expire.
- A stuck leader of the catalog stays while the other members' disks are nearly full.

## What the fixes cost

Each build ran three times, in turns, on a machine that ran nothing else. No run had a wrong answer. One run of e0207af34 had 168 refusals.

    STEP_SECONDS=3 testing/benchmarks/writes.sh turntable -- key:128 insert:200 tpcb:64 piped-tpcb:64
    WARM_UP=15 BEFORE=5 DURING=6 testing/benchmarks/payments.sh turntable piece:2500

| For each second | e0207af34 | e4226593b |
| --- | --- | --- |
| Reads by key | 191,924; 180,876; 175,313 | 190,251; 194,183; 163,664 |
| Inserts | 38,588; 37,920; 38,884 | 42,134; 40,928; 42,809 |
| TPC-B | 2,918; 3,132; 3,159 | 2,902; 3,309; 3,027 |
| TPC-B in one piece | 7,033; 7,172; 7,615 | 6,875; 7,396; 7,217 |
| Untidy payments, steady | 1,700; 1,838; 1,964 | 1,656; 1,580; 1,748 |
| The same, through flips | 973; 806; 930 | 1,028; 758; 788 |

Steady untidy payments lose about 10%. A likely cause is that [a piece keeps what it has read](../bugs/transactions/piece-reads-no-version.md) until its outcome.

The main job ran with 2,000 tables and 500,000 rows, at 2,500 statements/s. Only two runs of e0207af34 and one of 39756eb6e ended within the limit of 170 s, which was too tight: the host withheld 600 to 1,400 s of processor time from the others. Their output was lost, so nothing is known of their answers.
In those three, no answer was wrong or refused. The short statements' p99 was 5.2 and 5.4 ms against 5.8 before the move, and 5.9 and 5.8 against 5.6 during it.

TPC-H at scale 0.1 gave PostgreSQL's answers. The sums of each query's best time on engine B were 736, 771 and 644 ms against 782, 524 and 556. On engine A they were 427 and 317 (one run was cut off) against 422, 324 and 311.

The worst gap is in [the actions of foreign keys](../decisions/key-turns.md). A model tester deleted 2,000 parents of 50,000 children, on three busy cores:

| Seconds | e0207af34 | e4226593b | PostgreSQL 15 |
| --- | --- | --- | --- |
| One `CASCADE`, with grandchildren | 1.3 | 2.4 | 0.4 |
| Two keys, `SET NULL` | 3.1 | 27.3 | 1.6 |
| Two keys, `CASCADE`, with grandchildren | 1.6 | 21.9 | 0.4 |
| One key, `SET DEFAULT` | 1.4 | 24.4 | 1.2 |
| One `CASCADE` on a plain `numeric` key, with grandchildren | 1.7 | 14.9 | 0.5 |
