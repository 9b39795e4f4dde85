# Dumps left out the rights on a database (B194)

**Showed.** A database without `CONNECT` for `PUBLIC` was restored open.

**Cause.** `pg_database.datacl` was always null, and `acldefault` knew no databases.

**Fix.** Both show them.

**Cost.** None.

**Test.** `cases/owners-code.txt` and `FaithfulDumpsTest`.

Found by: a model tester of the operator's tools.
