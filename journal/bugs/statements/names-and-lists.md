# Four small differences that clients met

Found by a model tester of clients.

| Showed | Cause | Fix |
| --- | --- | --- |
| A duplicate's detail had `Key (userId)` | Names were joined as they are stored | They are quoted where they need it |
| `COPY t (a, a) TO` was accepted | Only the insert of a load tested its columns | Both directions get `42701` |
| `numeric[] IN (int[], int[])` was accepted | The arrays were cast to a common type | A client's statement gets `42883`. Stored definitions go on working. |
| `pg_get_keywords()` lacked the unreserved words | It listed those that the parser minds | It lists all |

**Test.** `cases/names-and-lists.txt` and `protocol/copy.sql`.
