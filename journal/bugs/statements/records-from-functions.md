# Records from functions, and other finds of the regression scripts

| Showed | Cause |
| --- | --- |
| `SELECT *` over a function with a composite among its columns gave that column's fields in its place | Every record was spread, where PostgreSQL spreads only a function's sole result. The script showed it only as an ambiguous name. |
| A function in SQL with two outputs returned a record of three fields, and lost the third | The record was assigned as PL/pgSQL would assign it |
| A refresh let a function leave a cursor `WITH HOLD`, which then ran at the commit, outside the owner's rights | Only deferred triggers were forbidden there |
| `COPY` into a view counted no row whose trigger returned NULL | It counted as `INSERT` does |
| A function could return `anycompatible` with only an `anyarray` input | The two families were not told apart |

**Test.** `cases/records-from-functions.txt`, and `TriggersTest` for `COPY`.

Found by: a developer, with PostgreSQL's regression scripts.
