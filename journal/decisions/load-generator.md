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
