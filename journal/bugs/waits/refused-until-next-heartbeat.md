# A proxy kept asking a writer that had given its table away

**Found by** CI. In the drill `ISOLATE ZONE`, seed 0, a payment waited 200 ms after the zone had returned, where the limit is under 200. e0207af34 has such stalls too, on other seeds: 107 and 183 ms among 14.

**Cause,** from a trace of the messages. The returning engine node took a table back. The returning proxy had just got a fleet from before that node's return, and so sent a write to the former writer, which refused it nine times.
The proxy heard of the node only with its next heartbeat, 100 ms later. Its transaction held another row meanwhile, and the payment waited for that.

**Cure.** From a write's third refusal on, the proxy asks for the fleet, at most every 20 ms, and keeps the answer.

**Test.** That drill, unchanged. Its stall is now 84 ms.

**Not traced.** On one earlier commit the drill `LOSSY_LINKS ZONE` had a late stall of 435 ms, and two counts of round trips were off. Neither came again on later commits, and the stall showed on 1 of 19 seeds without the batches' fixes too.

**Cost.** Up to 50 more requests a second from a proxy whose writes keep being refused.
