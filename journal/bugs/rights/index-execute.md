# A write needed no EXECUTE on what an index computes (B196)

Found by a model tester of rights in routines.

**Showed.** A role without the right had the function computed by its inserts. And an owner without it could not index an empty table, which PostgreSQL allows.

**Cause.** An index holds a copy of the body, so no call was bound.

**Fix.** An insert needs the right, unless the call is a key of a partial index. `CREATE INDEX` needs it only if the table has rows.

**Failed try.** Asking it of every update that sets such a column, and for partial indexes, refused writes that PostgreSQL takes. Only the writer knows which rows get a new entry, so these stay open (`index-execute`). The body is one expression that any role can read and compute.

**Cost.** An insert needs the right even if it adds no row. These writes share no template.

**Test.** `cases/owners-code.txt`.
