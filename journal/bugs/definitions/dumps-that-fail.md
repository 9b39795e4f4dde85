# Four kinds of dump failed or did not restore (B228)

**Showed.** A field of a call in a default stopped `pg_dump`, as did a dropped owner in the past. A row as an argument was refused at the restore. PostgreSQL's `pg_dumpall` script stopped at `template1`.

**Cause.** Expressions were printed with no way to find a relation. Past entries named roles that were gone. Rows were cast to their own type.

**Fix.** The printer finds relations by id, and casts no row. The past's catalogs give a dropped role's objects to the oldest administrator. `template1` has [its own file](../storage/no-template1.md).

**Cost.** A session's first look at the past's catalogs goes through all definitions.

**Test.** `FaithfulDumpsTest`, `PastRightsTest` and `cases/kept-meanings.txt`.

Found by: a model tester of the operator's tools.
