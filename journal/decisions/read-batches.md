# Reads in batches

**Problem.** A statement cost about 420 µs over all nodes, and the profile was flat: each one woke its session's thread and ran through 625 kB of cold code.
A prototype had shown that taking many reads through each stage together halves that. It also gave wrong answers, so [the rules](batch-rules.md) were modelled first.

## What was chosen

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who decides how a statement runs? | The general path. A batch repeats a *decision* that it left, and knows no SQL. | A second planner for simple reads would have to repeat every rule of rights, drift and locks. |
| What if something is unusual? | The messages stay queued until the whole answer is there, and the session's thread then runs them from the start. | Handing over half-done work needs every error and retry to be written twice. A failing read now runs twice, which is rare. |
| How is a text recognised? | By a form with holes for names and literals, compared character by character. | The lexer, the shape and the stencil, which are three passes and most of the cold code. A seeded test holds the form to their result. |
| How are plans and tables named? | By their hashes, which the engines' caches already use. | Handles need a registration, and a rule for an engine's restart. A hash costs 16 bytes. |
| Where does the engine run a batch? | On one thread, which leaves the rest to a new one if a read waits or takes 0.4 ms. | A thread for each read is what cost so much. A plain loop lets one cold table hold up all the others. |
| Who owns the session? | Its thread lends it while idle, and sleeps. | A lock on the session would be taken for each message. |

The early read moved into the round, and its old classes are gone. The result cache is one class that both paths use.

## What went wrong

- A plan that was bound again, after a schema change or an eviction, never ran in a batch again. Its shape was looked up on the statement, where it is only noted the first time that a table is reported. `EarlyReadsTest` showed it.
- The first random test of requests took PostgreSQL as its oracle, and stopped at two old differences in messages around errors. It now compares with a session on the general path, message by message.
- Repeating each case's queries showed that PostgreSQL computes a select list once more after a set-returning function's last row. That is now in the manual.
- Batches first went past two guards of the general path: the bound on slow reads, and the rule that a statement under which two nodes have died goes to no third.
- The changed schedule made simulation seed 81 fail, through an old fault of early writes.

A tester who had not written it found no fault in 49,000 random requests, a rolling restart, freezes and a kill. Quarantines and cancels of a running read were not tried on real processes.

## Not built

[Writes](write-batches.md) came later. Drivers' catalog queries, fused aggregates, and sockets that wake nobody while they rest. The gain so far is about a tenth: see [where the time goes](../runs/where-time-goes.md).
