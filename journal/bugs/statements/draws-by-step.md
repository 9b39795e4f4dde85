# The queries and writes of one statement drew one after the other

**How it showed.** `INSERT ... SELECT nextval('s') ... RETURNING nextval('s')` stored 1, 2, 3 and returned 4, 5, 6. PostgreSQL stores 1, 3, 5. An upsert with `SET version = DEFAULT` numbered its rows in another order,
and so did an `INSERT` that selects from a write in `WITH`. With `currval('s')` in that `INSERT`, every row got the last value, where PostgreSQL gives each its own.
Likewise `lead`, `lag` or a moving frame under a `LIMIT` made its input draw for the whole partition, which left a gap.

**Cause.** A write is a series of queries, each over all its rows, and [several writes](../../decisions/several-writes.md) run one after the other. Such a window function was computed a partition at a time.

**Fix.** If two queries of a write draw from one sequence, `RETURNING` reads a slot that computes, locks and changes one row each time that it is asked (`SingleRows`). A large write goes on in chunks.
An `INSERT` that only selects from another write, and shares a sequence with it, has its rows computed in that write's `RETURNING` (`SharedDraws`).
`currval` or `lastval` for each of another write's rows gets `0A000`, as it does within one write.
A window over input that draws row by row gives each row once the rows so far settle it (`LazyWindow`), for the first 2,048 rows or 4 MB of a partition.

**Cost.** Each draw of such a write is a round trip to the catalog, about 2 ms, and its rows stay locked meanwhile. A flip makes it start over. The 16 MB that may pass between writes then hold the `INSERT`'s whole rows.

**Failed try.** Marking the calls in the plan before it reached the planner did nothing, as the planner drops calls that only pass a value on. The planner is now told how its query is read.

**Independent try.** The first form of `SharedDraws` had two faults. With its draws moved, the `INSERT` no longer counted as drawing, so `RETURNING currval('s')` gave wrong values in place of `0A000`.
And a `RETURNING` value that the `INSERT` did not read was not computed, so its error was lost. Draws are now moved only if the statement has no `currval` or `lastval`, and that `RETURNING` cannot fail.
The refusal had also missed joins, and now follows the rows through joins, later writes and `RETURNING` (`RowsInStep`).

**No bug.** In other forms, the writes of one statement draw the same values as in PostgreSQL, each once, but in another order. Moving the draws into a `RETURNING` does not reach them:

| Form | Why not |
| --- | --- |
| Three writes in a row | The third's draws move into the second's `RETURNING`, which runs when the first has ended: 5, 6 where PostgreSQL has 3, 6 |
| A write that is read by a subquery, or beside another | PostgreSQL starts it when its first row is asked for, in the middle of the reader's row. The two are separate requests here, perhaps to different nodes. |
| A `RETURNING` that can fail | Its error would be lost |
| A write that is joined, or read twice | The reader needs more than the row at hand |

PostgreSQL's manual (7.8.4) calls the order of such writes unpredictable, and it does follow the plan. `WITH w AS (INSERT ... nextval('s') ... RETURNING *) INSERT ... SELECT nextval('s') FROM w JOIN k USING (i)`
drew 4, 5, 6 on PostgreSQL 15, and 2, 4, 6 once `k` had an index.

**Test.** `cases/draws.txt`, which for those forms compares the values drawn, and `RefusedStepsTest`.

Found by: a developer, with a search against PostgreSQL.
