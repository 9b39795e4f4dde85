# The script of PostgreSQL's `pg_dumpall` stopped after the roles (B228)

**Showed.** It connects to `template1`, and psql ends when that fails.

**Cause.** There was no such database.

**Fix.** A new cluster has an empty one. Databases are never copied, so `CREATE DATABASE` gives `0A000` once `template1` has been changed, unless it names `template0`.
An existing cluster gets none unasked, since every role could connect to it.

**Cost.** One statement for an existing cluster.

**Test.** `cases/owners-code.txt`, `NewDatabasesTest`.

Found by: a model tester of the operator's tools.
