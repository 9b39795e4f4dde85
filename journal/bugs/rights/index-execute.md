# A write needed no EXECUTE on what an index computes (B196)

Found by a model tester of rights in routines.

**Showed.** A role without the right had the function computed by its inserts. And an owner without it could not index an empty table, which PostgreSQL allows.

**Cause.** An index holds a copy of the body, so no call was bound.

**Fix.** An insert needs the right, and so does an update that sets a column which the call reads. `CREATE INDEX` needs it only if the table has rows.

**Cost.** Such a write needs the right even if it changes no row. An update of other columns never does, though in PostgreSQL that depends on where the new row fits. These writes share no template.

**Test.** `cases/owners-code.txt`.
