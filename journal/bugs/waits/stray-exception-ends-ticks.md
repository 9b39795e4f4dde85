# One stray exception ended a thread's rounds or time limits

**Seen.** Only by a model reviewer's reading, and then in a test.

**Cause.** `Loop.tick`, `Round.begin` and `Round.tick` cleared their flags after running others' code, so one exception left them set for good. A round also began to watch its statements only after it had sent them, and taking an id for a batch can throw.

**Cure.** Each such task runs through `Strand.runApart`, which logs a failure and goes on. A round watches its statements before it sends any.

**Test.** `LoopTest.aTaskThatFailsAtATickStopsNoOther`. No test plants a failure in a round.

**Cost.** None.
