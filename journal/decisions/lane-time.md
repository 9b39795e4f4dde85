# What an untidy payment costs its lane and its proxy

**Problem.** [On 32 quiet cores](../runs/one-machine-limit.md) untidy payments stop at 1,750 a second. The lane's one thread takes 420 µs for each,
and a proxy takes 1.2 ms, a fifth of it in unfolding the same triggers anew.

**How it was measured.** All nodes ran in one process on two cores of a busy machine, and each change was switched on and off in turns of 6 s, under a profiler.
The load was pgbench with 64 clients: the benchmark's tables and triggers, one payment in 100 statement by statement, and none declined.
One process had both compilers, and was still compiling at its end. Another had only the quick one, and counted runs and steps. Times there are two to three times too long.

## A write's triggers are unfolded once

A plan keeps its steps (`UnfoldedPlan`) for all sessions with the same entries, scope and role, and the same expected number of rows.
Steps that hold anything else of a session are not kept: a value that is not immutable, an `ASSERT`, a `RAISE`, or an error met while unfolding.

| µs for each payment | Unfolded anew | Kept |
| --- | --- | --- |
| Building the blueprint, both compilers, in neighbouring turns | 982 | 105 |
| All of building and sending the piece, in the same turns | 1,326 | 312 |
| Building the blueprint, quick compiler | 1,554; 1,663 | 268; 227 |

The switch itself threw compiled code away, so the first two rows overstate the gain. On 32 cores it can be at most the fifth that was measured there.

Keeping steps in each session would also serve triggers that raise, but 9,000 idle sessions would each keep old entries alive.
Calls of functions are still unfolded each time, since their arguments decide some of their steps.

## Where the lane's time goes

**We had thought that each piece ran several times.** With one writer it runs 1.2 to 1.9 times, and a run that is thrown away leaves most of its steps for the next.
A payment has about 13 steps that compute, and the lane computed 13 to 15 for each commit. So the cost is one computation of each step, in a flat profile.

| Part of the lane's samples, quick compiler | % |
| --- | --- |
| Walking the steps: variables, foreign keys, results | 24 |
| The kernel's small queries | 21 |
| Finding and locking rows | 20 |
| The rest of a write: proposals, constraints, effects | 16 |
| Outside runs: encoding, answers, commits | 15 |
| Comparing a step's inputs with the last run's | 3 |

So making a repeated step cheaper would gain next to nothing, and was not done. Runs with a partner were not measured again.

## What stands in the way

10,000 a second leaves the lane 100 µs, and no part above is a quarter of its time. It would have to compute only what follows from the fee row, which is about a fifth of the steps.
Each insert with a serial is in the way, since its value is known only in the lane's order. Those values would have to be filled in after the insert is computed, which was not built.
