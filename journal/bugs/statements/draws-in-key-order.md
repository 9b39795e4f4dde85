# An update from a locking subquery drew in the order of its keys

Found by a model developer of stored code.

**Showed.** `UPDATE t SET n = nextval('s') FROM (SELECT ... ORDER BY id DESC FOR UPDATE) o` numbered the rows upward. PostgreSQL's usual plan numbers them in the subquery's order.

**Cause.** The changes were computed over a table of the picked rows, which is read by key.

**Fix.** If they draw, the rows are first sorted as a subquery in `FROM` sorts them. After `IN` they are not, since PostgreSQL usually scans or hashes there.

**Cost.** One sort of the picked rows.

**Test.** `cases/queue-triggers.txt`.
