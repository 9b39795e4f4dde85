# No check could find a write that applied twice

**Seen.** A model reviewer noted that nothing in CI rejects a commit on purpose. A model tester's runs on a4f7e0ac, which has [the race](../transactions/lost-link-passes-for-committed.md), did not show it.

**Cause.** The race needs a rejected lone write, a piece's partner that has read its row, and a thread that stalls within two steps of `Head.endChain`.

**Cure.** In `RejectedCommits`, a transport of the test gives one commit in ten a base that is too old. Twelve clients count up eight rows by lone writes, pieces and plain transactions.
Each row's count must equal its acknowledged writes, and no number may be told twice. The run fails if it had no rejection, no rejected later link, no batch or no piece with two writers.

Rejections alone were not enough. These runs had the race's cure taken out:

| Threads | Transactions | Runs that failed | Writes too many |
| --- | --- | --- | --- |
| Real, on three cores | 18,000 | 0 of 1 | 0 |
| Simulated, preempted at one step in 50 | 6,000 | 3 of 5 | 1 |
| The same at one step in 4 | 6,000 | 3 of 6 | 1 or 2 |
| The same at one step in 2 to 8, with slow wake-ups and other mixes | About 3,600 | 1 of 6 | 1 |
| **Simulated, stalling in rare code** | 3,600 | **6 of 6 seeds, in 34 s** | 1 to 8 |

More preemption slows the partner as much as the thread that it must overtake. So `@StallsInRareCode` stalls a thread for up to 2 ms at every second step whose place in the code has had under one in 500 of all steps. It knows nothing of `Head`.
With the cure, four seeds passed.

**Test.** `RejectedCommitsTest`. `RejectedCommitsOnThreadsTest` runs the same load on real threads and sockets, but has not been seen to find this race.

**Cost.** About 75 s of CI. The product has no switch for it.
