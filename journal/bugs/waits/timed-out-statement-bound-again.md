# A statement that timed out was bound again

**Seen.** A model tester's statement with a costly constant got `57014`, and its session then answered nothing for minutes.

**Cause.** After a statement, its session learns the form for batches. It did so after a failure too, when no plan was cached, and with its clock stopped. A cancel then ended the connection.

**Cure.** A failed request teaches nothing. Learning runs under the session's time limit, and a cancel or time-out only ends the lesson.

**Test.** `BatchLimitsTest.aStatementThatTimedOutIsNotBoundAgain`.

**Cost.** None.
