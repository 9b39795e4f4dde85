# Why 1,000 machines did not hold 25,000 statements/s

The figures are in [scaling](figures-of-a4f7e0ac.md#large-clusters). The machines were shared and slow, and there was one cluster, for 25 minutes.
The 250-machine step was skipped.

We expected the catalog to be the limit, and about 2,000 to 3,000/s from 30 machines. They held 6,000, and the catalog alone 85,000.

## What limited the rate

At 25,000/s, the generators that owned the two or three hottest tables fell 16 to 30 s behind, and the others kept up. Their
refusals were mostly "the table's writer could not commit in time". Transfers hold a hot row from their first update to their commit:
two more statements, each with a read point through a relay, about 50 ms in all. We reckon 13 a second want the hottest row, so a small
stall starts a queue that never drains. This is inferred from who fell behind; lock waits were not traced. The smaller tables make it
worse, since Zipf over fewer keys is more concentrated.

The same work is spread over ten times the nodes, but the hottest row is not, so the rate for each node must fall. The rest of the
tail is the machines: a median read of 18 ms, a quarter to a half of a core sometimes taken by the host, and proxies 60 to 70% busy at
125 statements/s, about half of it outside the JVM. Next to try: let a transaction's later writes skip the relay's 5 ms, and refuse early when
a row's queue is longer than it can drain.

## Settings tried for one core

| Setting | Result |
| --- | --- |
| Serial collector, first-tier compiler only | Dropped. TLS moved about 30 MB/s for each core, since only the optimising compiler has the AES routines. |
| ZGC | Read p99 of 58 ms at 750/s and 85 ms at 3,000/s on 30 machines |
| G1, with the compilers at a lower priority (the default) | 34 to 49 ms, and 52 ms |

## Defects that only this size showed

| What happened | Why | Now |
| --- | --- | --- |
| After the load, four elections in seven seconds | Idle proxies each pulled 40,000 definitions in one reply; the members had sent 13 GB by its end | Pages of 256 KB, one at a time, shared by a relay |
| A new leader dropped up to 800 live nodes | It dialled every late node, and took a time-out for a closed port | At most 64 at once, and only a prompt refusal counts |
| A read on a cut-off proxy waited 12 s | There was always another node to hedge with | No hedge after the deadline |
| Five minutes after 3 blob nodes failed, every commit was refused | One failed put ended the flusher's round, and the tails filled | The round goes on; on the cluster, refusals for full tails stopped |
