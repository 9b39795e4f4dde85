# A pipeline got `57P01` though it had committed

B156. Found by a model tester of pieces.

**Showed.** A session that ended between two answers of a committed piece was told that its next statement had not run.

**Cause.** Each ReadyForQuery forgot the commit, and only the next message recalled it.

**Fix.** It is recalled at once, also if its outcome is unknown. If such a block fails, its `COMMIT` gets `08007` and not the tag `ROLLBACK`. Those two forms were found by reading, and have no test.

**Bug in the fix.** The client's own `ROLLBACK` got `08007` too, though the manual tells it to send one. A seed of the simulation met that, and it now succeeds.

**Cost.** None.

**Test.** `EndsAfterCommitsTest`.
