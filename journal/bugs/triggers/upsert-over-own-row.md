# An upsert updated a row that its own trigger had written

Found by a model tester of the fixes.

**Showed.** The statement committed, where PostgreSQL gives `21000`.

**Cause.** A writer knew only the stamp of the lot in hand.

**Fix.** The transaction lists its writes' stamps. A conflict with one from after the statement's start is refused, by the proxy or by the writer, whichever computes `DO UPDATE`.

**Cost.** Eight bytes for each write of a transaction, and a new field that writers of fd38b102 ignore.

**Test.** `cases/triggered-writes.txt`.
