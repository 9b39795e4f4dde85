# A batched write dropped rows of its `RETURNING`

**Seen.** A model tester of batches upserted five documents of 48 kB in a transaction. From the form's second run on, the tag said 5 and three rows came.

**Cause.** A writer sends 256 kB of an answer, and keeps the rest to be fetched. The general path fetches it. A batch sent the first part and never looked at `more()`. A lone write was safe, since its writer does not commit while rows are left.

**Cure.** A staged write whose answer has more rows is undone and given back, and its job is cancelled so that the writer drops the rest. The test is in the proxy, so it also holds beside engine nodes of the last release.
We looked at every other taker of a write's rows: each fetches the rest or tests for it.

**Test.** `BatchLimitsTest.aWriteInATransactionReturnsAllItsRows`, against PostgreSQL on both engines.

**Cost.** Such a write runs twice, until its form's odds keep it out of batches.
