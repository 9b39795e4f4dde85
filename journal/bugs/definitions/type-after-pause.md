# After a proxy's pause, a new type keeps its schema's former name (open)

Found by a model tester of transactions.

**Shows.** An open `CREATE TYPE` holds off a new name for its schema. If its proxy is paused for a few seconds, both commit. A later default is shown with the former name, so the dump does not restore.

**Cause.** By reading: the lock on the schema lapses. `Rebase` carries the commit's condition over the new name, but leaves the old one in the staged type. No fix was tried.

**Test.** None.
