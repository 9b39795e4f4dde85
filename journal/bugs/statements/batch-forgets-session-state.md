# A batch lost the unnamed statement, and an idle time-out

**Seen.** By model testers of batches and of drivers. A request bound an earlier unnamed `BEGIN`, parsed an unnamed write that found no row, and got `26000`.
A session that had run `SET LOCAL idle_session_timeout = 0` was never ended after its `COMMIT`.

**Cause.** A write kept its request's statements as it left, and giving it back closed the new unnamed statement without restoring the old one.
A session fixed its idle deadline as it lent itself, and stayed lent though a batched `COMMIT` or `ROLLBACK` had brought other settings back.

**Cure.** The unnamed statement is kept only with the reply. It no longer counts against the limit on a session's statements, so nothing can refuse it there. A session whose settings have changed goes back to its own thread.

**Test.** `BatchLimitsTest.aRequestThatIsGivenBackStillHasItsUnnamedStatement` and `theEndOfATransactionBringsTheIdleTimeOutBack`, against PostgreSQL.

**Cost.** None.
