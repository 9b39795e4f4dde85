# A keyed write that called a function read an old snapshot

B149. Found by a model tester of stored code.

**Showed.** In a transaction, an `UPDATE` by key that called an immutable function, or met one in a check, missed an acknowledged row. A debit committed without its credit.

**Cause.** The write started early, on an assumed snapshot that only a writer can correct. The test for routines was on one of two branches, so the proxy read its rows at that snapshot.

**Fix.** One test, `CachedPlan.runsWholeAtAnEngine`, admits early writes, early reads and cached results.

**Cost.** Such a write waits for its read point: one more round trip. Not measured.

**Test.** `cases/shortcuts.txt`.
