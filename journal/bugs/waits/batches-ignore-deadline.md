# Batches ignored the deadline

**Seen.** By two model testers. Under slow commits, the last of 140 pipelined updates was answered after 31 s. On a calm cluster, a pipeline that batches had served for over 9 s got `40001` for all that followed its first statement on the general path.

**Cause.** Batched reads and lone writes never touched the session's `RetryBudget`. So they did not obey its deadline, and their work earned nothing back for the requests behind them.

**Cure.** Each batched request is one step of that budget. It starts only before the deadline, a tick gives it back at the deadline, and a read's time on its engine counts as work.
A write or `COMMIT` leaves in a batch only with 1.5 s to spare. With less, the general path decides. A batched `COMMIT` had a budget of its own, and now has the session's.

**Test.** `PipelineDeadlineTest`, with a slow link and with a script of 2,000 statements, for reads and for writes.

**Cost.** A few readings of the clock for each request, which we did not measure.
