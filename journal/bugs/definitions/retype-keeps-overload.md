# After a retype, an index computed with the old type (B224)

**Showed.** A unique index took duplicates, and a widened column refused large values.

**Cause.** The function stayed bound by its id, and its copy cast the column back.

**Fix.** Indexes and checks choose their functions again for the new types, as in PostgreSQL.

**Cost.** A retype for which no overload fits fails with `42883`.

**Test.** `cases/kept-meanings.txt`.

Found by: a model tester of the operator's tools.
