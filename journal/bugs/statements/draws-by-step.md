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

**Taking turns.** Moving draws into a `RETURNING` does not reach three writes in a row, a write that a subquery reads, or a `RETURNING` that can fail. For a while those counted as no bug, since PostgreSQL's manual (7.8.4) calls
their order unpredictable, and their cases compared only the values drawn. But PostgreSQL's order is the same under every plan there, and the values are stored.

`StepTurns` now puts off a step that shares a sequence with another, until its reader asks. If the reader draws between rows or may stop, each row is computed and written when asked for (`WriteInTurns`), and both run in the proxy.
Otherwise the step runs whole on its writer, at the first request. Unread rest is written after the main part, from the last `WITH` query to the first. It needs the third division, and so cluster version 7.

Running the reader inside the writer's open scope was considered, and dropped: a write that holds nothing back between rows can simply be opened again for each.

**Wrong guess.** Marking the rows as an effect was not enough. A subquery in a select list was still computed for a whole batch, and before the insert's defaults. The subquery itself is now the effect, and the two select lists are merged, as in PostgreSQL.

**Left to the plan.** A step under a join by key, a sort or an aggregate runs whole before its reader draws, which keeps large statements fast. That is one of PostgreSQL's orders: `WITH w AS (INSERT ... nextval('s') ... RETURNING *) INSERT ... SELECT nextval('s') FROM w JOIN k USING (i)`
drew 4, 5, 6 on PostgreSQL 15, and 2, 4, 6 once `k` had an index. Other joins, locks, `currval` and triggers [got their turns later](with-turns.md).

**Test.** `cases/draws.txt` and `RefusedStepsTest`.

Found by: a developer, with a search against PostgreSQL.
