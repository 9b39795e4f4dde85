# After a proxy's pause, a new type kept its schema's former name

Found by a model tester of the core.

**Showed.** An open `CREATE TYPE` holds off a new name for its schema. If its proxy was paused for a few seconds, both committed. A later default was shown with the former name, so the dump did not restore.

**Cause.** The lock on the schema lapsed. `Rebase` carried the commit's condition over the new name, but left the old one in the staged type.

**Fix.** A transaction that puts a type in a schema is not carried over that schema's new name, and gets `40001`.

**Test.** `LostLocksTest.aTypeWhoseSchemaWasRenamedAfterACrashCannotCommit`, which failed before.
