# A lone `COPY ... TO` exported new rows under the old columns

**Found by** a model tester of clients. An export that waited for a migration left an added column out, or had its fields in the wrong order.

**Cause.** It spelled its query out from the definition before the wait. It locked the table first only inside a transaction.

**Cure.** It always locks first, and keeps that lock.

**Test.** `BehindSchemaChangesTest.copyTo` failed in its three forms without `BEGIN`.

**Cost.** One more read point. A schema change now waits for a lone export, as it does in PostgreSQL.
