# A write drew for all its rows before its `RETURNING` or `DO UPDATE` did (in part open)

**How it showed.** `INSERT ... SELECT nextval('s') ... RETURNING nextval('s')` stored 1, 2, 3 and returned 4, 5, 6. PostgreSQL stores 1, 3, 5. An upsert with `SET version = DEFAULT` numbered its rows in another order.
Likewise `lead`, `lag` or a moving frame under a `LIMIT` made its input draw for the whole partition, which left a gap.

**Cause.** A write is a series of queries, each over all its rows. Such a window function was computed a partition at a time.

**Fix.** If two queries of a write draw from one sequence, `RETURNING` reads a slot that computes, locks and changes one row each time that it is asked (`SingleRows`). A large write goes on in chunks.
A window over input that draws row by row gives each row once the rows so far settle it (`LazyWindow`), for the first 2,048 rows or 4 MB of a partition.

**Cost.** Each draw of such a write is a round trip to the catalog, about 2 ms, and its rows stay locked meanwhile. A flip makes it start over.

**Failed try.** Marking the calls in the plan before it reached the planner did nothing, as the planner drops calls that only pass a value on. The planner is now told how its query is read.

**Open.** Several writes in one statement still draw one after the other. Each runs on its own table's writer, and hands all its rows to the next through the proxy.
[Going row by row](bug-draws-ahead.md) does not reach across those requests, and the open case still fails with `SingleRows`. A request to each writer for every row was not tried. The same values are drawn, each once.

**Test.** `cases/draws.txt`, which also has the open case.

Found by: a developer, with a search against PostgreSQL.
