# Relays, not shards

Every statement needs a read point from the catalog's leader and a majority. With 200 proxies, few statements wait together in any
one of them, so nothing merges: five members would each get a message for nearly every statement.

| Option | Result |
| --- | --- |
| Every node talks to the members | At 33,000 read points/s, 133,000 TCP segments/s into the leader and 65,000 into each follower, growing with the rate |
| Relays that merge requests | 48,000 and 12,000 at that rate; 60,000 and 12,000 at 85,000/s |
| Relays that mirror the state | Not built. Each would apply every commit and need the catalog's 1 GB, and read points would still need the majority. |
| Several Raft groups | Not built. One position would no longer name a snapshot of all tables, transfers would need two-phase commit, and no measurement found the one log to be the limit. |

The machines were shared, and [scaling](../runs/figures-of-a4f7e0ac.md#the-catalog-alone) has the method. A relay is the catalog's own client,
served over the network. So members can relay too, which is how a node gets around a cut to the leader.

## What failed

The first relay sent a round as soon as the last had ended, and asked all members. Its JVM used 14% of a core at 3,750
statements/s, but its machine 85%: the packets were the cost, not the work. It now sends each kind of batch at most once in 5 ms,
together, and asks only the members that make a majority unless they take 10 ms. On 30 machines at 6,000/s, the p99 of reads fell from 71 to
44 ms and of writes from 156 to 76. Other changes landed between those two runs.

The fixed 5 ms then cost every read point, commit and pull 2.5 ms on average, however few relays there were. The span is now 50 µs for
each relay, so that the leader hears about 20,000 rounds a second at any size, and a relay that has been quiet may send four batches at
once. Nodes of a large cluster without relays are paced by the same rule.

## The rule

A relay never hands out a read point that it already has or has already asked for. `RelayTest` fails if a late request joins a round
under way, and if the relay takes the leader's word without the majority; both were tried.
