# An update from a locking subquery draws in the order of its keys

Found by a model developer of stored code.

**Open,** as `draws-in-key-order`. Nothing has been tried.

**Shows.** `UPDATE t SET n = nextval('s') FROM (SELECT ... ORDER BY id DESC FOR UPDATE) o` numbers the rows upward. PostgreSQL's usual plan numbers them in the subquery's order.

**Test.** `cases/queue-triggers.txt`.
