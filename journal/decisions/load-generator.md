# The load generator must not be the queue

## Problem

At 40,000 statements/s and more, `turntable bench` showed waits of 8 to 53 s with no fault in the cluster. Sessions that held hot rows
were idle in their transactions for 1.5 to 6 s. One phase that was offered 25,000/s reported 33,019/s.

## What it was

- Each client's thread recomputed its dashboard's answer, over up to 100,000 rows, before it was free again. After any stall thousands of
  those threads were runnable at once, and a thread in the middle of a transfer had to wait among them with its row lock held. This is from
  reading the code, and was the first guess.
- What reproduced the idle sessions, on virtual machines, was the generator's heap. It stalled whole for 3 to 4 s in page faults while ZGC first
  grew it. With the heap touched at the start, its worst lateness fell from 3,480 ms to 6.
- The arrival times were drawn at the rate of the moment of drawing. A generator that was behind drew an earlier phase at a later phase's rate.
- Once it reported its own lateness, it showed two locks of its own. These runs were 20,000/s against PostgreSQL on a machine that was full.

| Design | Generator's lateness, p99 | Longest wait for its own lock |
| --- | --- | --- |
| Each sender draws its statement under one lock | 69 ms; 766 ms in another run | 71 ms, in drawing |
| One thread draws 30 ms ahead | 4 ms | 45 ms, in a popular table's books |

The first design was a wrong guess: a lock held for a microsecond becomes a convoy when its next holder has to wait for a processor.

## Choice

One thread draws ahead. A few senders each sleep until their statement is due, and send it without a hand-off. Dashboards are recomputed by
an eighth of the cores, later; what the answer may show is still fixed when it arrives. The books take no lock.

Lateness is the time from when a statement was due until it was sent, plus, inside a transaction, the time that its thread was ready to
run and had no processor. Waiting for a free connection is the server's doing and does not count.

## High rates

A thread that sleeps until its statement is due costs a timer, and two or three switches. In an overload the generator also started
thousands of threads at once, and stood still while their stacks were first touched. Above 5,000/s one thread now starts a virtual one
for each statement. Transactions still run on platform threads, so they wait for no carrier, and Linux can say how long they waited.
On 8 full cores the generator went from about 230 µs a statement to 160. A fifth of that is recomputing dashboards.

## Lanes

That still came to about 180 µs on 32 cores. The JDK arms a socket anew for each read, and then wakes a poller and a carrier. Above 5,000/s the clients are now
dealt to *lanes*. Each is one thread that looks at its sockets every 250 µs and carries their virtual threads itself. The driver is unchanged, and gets its sockets from a factory.
The time for which an answer may have lain unread counts as lateness, for every statement.

The books now keep settled writes in one array for each 64 rows, and a dashboard's check computes a row's noise once. Together these gave about 105 µs on 32 cores; they were not timed apart.
What remains is the driver and its two system calls (about 40%), and the checks (about 40%). Sums for blocks of rows would not help much: most dashboards cover a
few thousand rows, and a table has about a hundred combinations of shape and zone.

| Mistake | What it did |
| --- | --- |
| A lane for each 8,500/s | Lanes were 90% busy, and 3.5 ms late at the p99. There is now one for each 5,000/s. |
| A queue of statements in each lane | A lane whose clients were all waiting had the most time to take more. The queue is now shared. |
| Turns strictly in order | In a backlog a transfer held its row while other answers were checked. Transactions now go first. |

## Without the driver

At 130 to 160 µs a statement the generator would take half of a 32-core machine at 100,000/s.

**Dashboards.** A check now gives each group a slot, gets each row's noise by two additions, and looks its small columns up in tables, so that no branch depends on a row. The books' pages lie in an array,
and an answer keeps the pages that it saw, not sums of them. A dashboard of the full-size workload has 2,300 rows on average, and its check took 36 to 60 µs on a crowded machine.
A pass for each sum, in place of one loop for every measure, took 0.6 to 0.9 of that in the same minute.

| Considered | Why not |
| --- | --- |
| Check after the run | Five minutes at 150,000/s are 13 million dashboards: gigabytes of answers, and as much work again |
| Sums for blocks of rows | About 6 GB if every table and shape is met. It would save at most 11 µs a statement. |

**Reads and dashboards go raw.** The lane writes the driver's bytes to the driver's own socket, and reads the rows where they arrive, with no virtual thread. Writes, catalog queries, transactions and retries
still go through the driver on the same connection. Connections that only read would have been simpler, but would have spared the server every change of path. The two share the driver's count of statement names.
They differ from one driver in one way: its 256 prepared statements are divided, 216 to 40. The peak day's reads in transactions stay with the driver, so it prepares somewhat more often there.

`RawBytesTest` runs the workload's queries both ways through a tap, on tables of which half have a wrong column. The bytes and the verdicts must be equal.

**The aim of 35 µs is not shown.** On four cores shared with a cluster, at 5,200/s, the generator's own threads took 118 µs a statement before and 91 after, without the separate passes. That was one run each.
At so low a rate its code is cold, and a lane's ticks are spread over few statements. No server here was fast enough for a higher rate. The shares were then:

| Checking dashboards | Checking rows | Raw sockets | Whatever goes through the driver | Ticks | Drawing |
| --- | --- | --- | --- | --- | --- |
| 27% | 10% | 17% | 22% | 11% | 4% |
