# Reading back a lost answer made its volatile calls again

Found by a model tester of the promises.

**Showed.** After an engine's pause, `UPDATE ... RETURNING nextval('s')` gave one value and `currval` another.

**Cause.** If a writer commits and does not answer, another node computes `RETURNING` from the committed rows.

**Fix.** An answer with a volatile call is not read back. The proxy waits for the writer's own, and otherwise gives `08007`, as for a `DELETE`. That is the cost, and only a fault brings it.

**Test.** `FailuresTest.aVolatileCallInALostAnswerIsNotMadeAgain`.
