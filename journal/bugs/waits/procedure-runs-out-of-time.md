# A procedure that kept committing got `08007` on a busy machine

Found by CI, once, at three times as much work as cores.

**Showed.** In `SerializableTest.aStreamOfHarmlessWritesDoesNotStarveIt`, newly under the real limits, a loop of short transactions ended after 15 s: "the commit could not be made in time".

**Cause.** By reading: one deadline covers the whole call, and each transaction's short waits were taken from it.

**Fix.** A transaction that commits within a second of the last costs the call no time. A slower one still does.

**Test.** `RetryBudgetTest.butNotBetweenAProceduresCommits`. It calls the new method, so it was not seen to fail, and the first failure was not forced again.
