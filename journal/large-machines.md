# What binds on large machines

The figures are in [scaling](../docs/scaling.md#machines-of-8-cores). The aim was 500,000 statements/s with transfers. We held 40,000.

## In the order that we met them

| Symptom | How we knew | Cause, and what was done |
| --- | --- | --- |
| The generator stalled for 3 to 10 s, holding rows | Its own lateness was 3,480 ms, and 6 ms with its whole heap touched at the start | The first touch of a page is very slow on these machines. Engine nodes whose heaps grew froze too, and were taken for limping. |
| After one of three proxies died, 12,500/s fell behind for good | 64 places over 12 ms is 5,300/s for a proxy, and two served 11,400 | Admission's places now grow with the network's round trip. The same cluster then kept its rate through each fault. |
| From 50,000/s, writes waited for seconds while nodes were half idle | `turntable.lock_waits` showed 2,056 waiters on the busiest table, and 600 on the next | The busiest row. See below. |
| Without transfers, p99 passes 50 ms at 146,000/s with nodes half idle | Proxies and catalog members paused for 30 to 45 ms every few seconds | Probably those pauses, and queueing for admission. Not traced. |

## The busiest row

Setting the 200 busiest tables to merge increments did not help: 1,900 statements waited on each of the two busiest at 100,000/s, and
writes were falling behind from 50,000. The two runs had different seeds, and the second one's busiest tables had fewer rows. With
`pgbench` on one pair of merging rows, through one proxy:

| Clients | Transactions/s |
| --- | --- |
| One, making transfers | 29 |
| 32, making transfers | 678 |
| 32, with three single updates to four transfers | 528 |
| The same, and one upsert in eight | 146 |

A group forms only among one proxy's transactions on the same tables. Ledgerline pairs the busiest table with any other, over 22
proxies, so nearly every group is of one, and holds the row from its seal to its commit. And its upserts wait for every sharer.
Groups have since been replaced: [the catalog adds the amounts](merged-increments.md).

For this reason the run on 1,000 machines was not repeated: it would have met the same row at a longer round trip.

## Not built

| Design | Why not |
| --- | --- |
| Pushing a busy table's commits to its readers | Ledgerline has one commit to seven reads. With more than seven readers, pushes outnumber the pulls that they replace. Pulls go to followers in batches instead, and the leader was 45 to 49% busy from 146,000/s to 246,000. |
| Cells, in which a proxy reads from a few nodes | Each cell would have to follow each table, so with seven cells or more most reads would first pull. Writes must reach any writer in any case. It may still pay on machines of one core. |
| Read points from followers | A follower must first learn the leader's position, which is the same packet. Pacing bounds those. |
| Sharding the log | It did not bind. |

## Elections

One leader served the 74 machines through all of these loads, overload included. We saw four ways to spend a term without a fault: a new leader that
made way because it still counted as limping after an earlier cut, which is fixed; split
votes among followers that stand together, which is [fixed](limping-nodes.md#split-votes); a second candidate straight after a leader
makes way; and, after all members restart, a first leader that is replaced a second later, probably because it is still replaying its log.
