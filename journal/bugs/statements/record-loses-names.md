# A record's fields were renamed f1, f2 on their way through the proxy

**Showed.** `SELECT to_json(c), pg_typeof(c)` on a composite column gave `{"f1": ...}`. So did a whole row that a routine fetched from a cursor.

**Cause.** The proxy reads such rows in PostgreSQL's binary form, which has the fields' types but not their names. The first guess, that the names were stored wrongly, was false.

**Fix.** A value of a named type gets that type's names as it is decoded. A plain `record` has none to get, so a routine is refused it there.

**Test.** `cases/composite-columns.txt` and `cases/plpgsql.txt`.
