# 1,000 nodes on this release

## The questions, written before the machines were borrowed

The [last such run](thousand-machines.md) is two releases old. Since then, readers' locks moved into the proxies, sessions and locks are handed over, peers judge slow nodes, and every proxy reports statistics.
One machine holds about 60 nodes, so it cannot say:

1. Whether any of those grows with the square of the fleet.
2. Whether the promises hold with 200 proxies through a move, frozen and cut-off proxies, the leader's death and the loss of 5% of the machines.
3. What rate the ordinary day holds. We predict 20,000/s, limited by the busiest row.

To keep it small, four or five nodes share each of 200 machines of 3 cores. Catalog members, relays and controllers have machines of their own. That is 688 cores, and 44 make the load.

## The run

It ran the commit that [spaces batches by the clock](../decisions/even-batches.md), with all the rows, TLS, and HAProxy on each generator's machine. All 1,000 nodes were in the fleet within a minute.

| Statements/s | Reads, p50 / p99 ms | Writes | Meanwhile |
| --- | --- | --- | --- |
| 15,000 | 15 / 76 | 29 / 129 | |
| 20,000 | 16 / 76 | 30 / 129 | |
| 25,000 | 19 / 99 | 38 / 168 | |
| 25,000 | 23 / 136 | 51 / 547 | 185 s with a move, the faults and a recorded history |

Ten machines were frozen for 15 s, and ten others cut off from all but the clients. The leader was killed. Then ten machines lost their power, with three blob nodes in three zones.
Of 7.3 million answers none was wrong, and the audit found every write. The history had 59,853 operations and 10,483 flips, and kept every promise. The move took 107 s, of which the first 70 moved nothing.

Nothing grew with the square of the fleet. The traces name three limits:

| Limit | Evidence | What was done |
| --- | --- | --- |
| Four relays on crowded hosts | Their hosts withheld up to 39% of the time. A key read took 48 ms through two of them, against 13 through most. Its p99 in the proxy was 83 ms, and 52 without those four. | Nodes now [time their relays](../decisions/relays.md#slow-relays). |
| The busiest row | With the history beside the load, its lock waits grew to 5 s in 20 s. | The writes that wait for a busy row now go together. |
| A cut-off proxy kept its clients | It passed HAProxy's check, so they retried there for 16 s. | It now fails that check. |

None of the three changes has run at this size.

One login of the loader failed while 96 were opened at once. The driver hid the cause, and no node logged one.
