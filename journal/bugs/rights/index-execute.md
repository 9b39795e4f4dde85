# A write needed no EXECUTE on what an index computes (B196)

Found by a model tester of rights in routines.

**Showed.** A role without the right had the function computed by its inserts. And an owner without it could not index an empty table, which PostgreSQL allows.

**Cause.** An index holds a copy of the body, so no call was bound.

**Fix.** An insert needs the right, unless the call is a key of a partial index. That, and any update, depends on the row. So if the role or the table's owner lacks the right, the session takes its writes of that table through the proxy, which tests each row (`IndexRights`). `CREATE INDEX` needs it only if the table has rows.

**Failed try.** Asking it of every update that sets such a column, and for partial indexes, refused writes that PostgreSQL takes.

**Cost.** An insert needs the right even if it adds no row. Writes of such a table share no template. Once a session has lacked the right, its writes of that table cost as much as with a trigger.

A model tester of that fix found that a row which moves to another partition passed. It now counts as an insert.

**Test.** `cases/owners-code.txt` and `cases/index-rights.txt`.
