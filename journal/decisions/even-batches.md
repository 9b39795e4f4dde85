# Spacing batches by the clock

On 264 cores a read waited 3 ms for its round to the catalog to leave, and a commit 7 to 13 ms for its batch. The slots were only 1 ms apart.
But a node allowed six rounds and four batches of commits under way, and their answers took 11 and 30 ms. So a batch left only when an answer came, and answers come in bunches.
A commit's wait is also part of the time for which a busy row is held.

Our first guess was TCP's congestion control, which was BBR there. `ss` ruled it out: windows of 20 packets had one or two unanswered.

The catalog's simulation shows the same bunches. These are the mean waits for the next batch at 3,000 requests/s, with up to 8 ms each way and an occasional slow sync:

| Design | Read points, ms | Their batches/s | Commits, ms | Their batches/s |
| --- | --- | --- | --- | --- |
| A few under way | 2.2 | 530 | 5.2 | 220 |
| By the clock, with room for three times as many | 0.9 | 680 | 3.5 | 510 |
| The same, eight times as many | 0.9 | 690 | 1.4 | 600 |
| The same, 64 batches but no more bytes than before | 0.9 | 680 | 1.0 | 600 |
| The same, with slots that grow past 2 ms (chosen) | 0.9 | 660 | 2.3 | 280 |

The slot grows with the usual wait for an answer. The extra room at first applied to every paced node.
A relay with a near leader then split one burst into more batches, which `RelayTest` caught. It now applies only when answers usually take over 2 ms.

**We first chose the fourth row, and it was wrong.** Waiting for answers had also been what held the packets back. On 384 cores, slots of at most 2 ms filled the leader's network at 120,000 statements/s:
replication took 135 ms, and the median read waited 3.3 s. With slots that go on growing, the same machines had a median of 39 ms at that rate. At 60,000/s the cap had been better,
with a read p99 of 39 ms against 48 at the usual generator. Holding up under load matters more.
