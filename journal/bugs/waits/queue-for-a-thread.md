# A proxy's queue for a thread passed for work, and held up lock holders (B250)

Found by: a model tester of the promises, as waits of 10 to 15 s on five busy cores.

**Traced** by logging each credit of each slow request. With seed 91101, both late answers were a function's first call in a proxy that had just started. Each spent over 6 s between two steps, which counted as its own work.
Binding gives way once for each of the function's statements, and goes to the end of the pool's queue each time. Lock holders stood in the same queue: it was most of the time in which a payment was not waiting for a lock.

**Fix.** Time in that queue is a wait, unless the work has used 25 slices at a stretch. A request gets every other turn in the pool once it is 2 s old, has stood in a queue, or writes a table that others wait for.
A session's slice no longer runs while it waits, and giving way no longer goes through the JDK's timer thread.

**Cost.** A starved proxy refuses at 9 s what it used to answer later. Each turn reads the clock once more.

**Test.** `RetryBudgetTest.aQueueForAThreadIsAWait` and `WorkersTest`.

## Tries that failed

What is left of `cold-cluster` is a lack of processors: eighteen clients queue for a row whose turns take half a second. The machine was shared, and each figure is from one or two runs of the promise check on five cores.

| Try | Result |
| --- | --- |
| No optimising compiler from two nodes to a core on | Up to 60% more operations in the first 20 s, but a quarter fewer later. A restart had 47 refusals, against 22. |
| A starved proxy with a late request admits a twelfth as many, for up to 1.5 s each | 7 and 11 refusals in 22 s, against 10. Compilers and drift checks took what was freed. |
