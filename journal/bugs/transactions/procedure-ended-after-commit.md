# A procedure got `57P01` though it had committed

B157. Found by model testers of stored code and of clients' records.

**Showed.** A proxy that stopped told a `CALL` that it had not run, after most of its payouts.

**Cause.** Only a `40001` made a procedure note its commits.

**Fix.** Each commit is noted as it is made. From then on `Effect` gives `08007` for refusals, faults, limits and the session's end, and keeps the procedure's own errors and cancels.

**Cost.** After a commit, a deadlock and `0A000` also become `08007`.

**Test.** `EndsAfterCommitsTest`.
