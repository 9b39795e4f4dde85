# A `ctid` could be sorted and shown

Found by a model tester of the engines, as a lead.

**Showed.** `SELECT ctid FROM t ORDER BY 1 LIMIT 1` in a subquery picked another row than in PostgreSQL. `to_json` of a join with an alias showed its bytes.

**Cause.** `RowVersions` lets a statement only compare them, but missed uses that do not spell the name.

**Fix.** Both get `0A000`, as `ORDER BY ctid` does. Neither ever gave PostgreSQL's answer, since rows have no place in a page here.

**No bug.** The `ctid`s of two tables are never equal here. PostgreSQL does not define where a row goes, so it defines no answer there.

**Test.** Three forms in `RefusedFormsTest`, which failed before.
