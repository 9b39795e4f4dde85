# The later of two changes to a definition got `40001`

**Showed.** Two open transactions changed one schema, role or type, or made the same name. Both statements succeeded, and the later commit was refused. PostgreSQL makes the second wait.
A `DROP` that had waited for a new view succeeded too, and only its commit failed.

**Cause.** Only tables and views had locks. The rest relied on the catalog's check at the commit. After a wait, a statement looked again only at the table itself.

**Fix.** The locks follow from what a statement has staged (`DefinitionLock`), so no kind of statement can forget one. They are keys of the table of advisory locks, apart for an object's comment,
its own row, its name and each of a role's memberships, so that a role's open change of its password holds off no `REVOKE`. They are tried without waiting. If one is taken, the statement is undone,
waits, and runs again, so it holds no table meanwhile. The catalog's check remains for a lock that a failure has freed. A statement also runs again if what rests on its table changed during a wait.

**Cost.** A new table with a key takes about six more round trips, and a cluster makes the table of advisory locks at its first schema change inside a transaction. A change waits for a frozen writer of that table for a second.

**Differences.** The second to make a name gets `42P07` or its kin, or skips under `IF NOT EXISTS`, where PostgreSQL gives `23505` for one of its catalogs. That is what PostgreSQL answers if the statement gets to the name just after the commit, and the client cannot choose that moment. Two changes to one row of a catalog
both succeed in turn, where PostgreSQL gives `XX000`.

**Test.** `cases/definition-locks.txt`. Three cases of `RenameRacesTest` expected `40001` for a sequence that is renamed or dropped beside a new default. They now expect PostgreSQL's wait and answer.

**Independent try.** 196 ordered pairs of 14 changes gave no hang and committed nothing invalid. The refusals that it found are those of [renames and types](../definitions/rename-races.md).

**A bug in the fix.** A migration then counted that table among the user's, as it always had once an advisory lock was taken. It is now left out of every count, and follows the others at the end. `MigrationTest` shows it.

Found by: the review that made the list of known bugs.
