# A cursor, or a write with a trigger or a function, drew in another order

Found by the replay of the cases with a trigger, with a check and through a cursor.

**Showed.** `INSERT ... SELECT nextval(s) ... RETURNING nextval(s)` gave 1 and 4 where PostgreSQL gives 1 and 2. So did `DO UPDATE`, a query around the write, and a cursor's condition and columns. A joined subquery drew for rows that an equality ruled out, so other values were stored. An `INSERT` that filtered another write's rows got `XX000`.

**Cause.** The proxy computed `RETURNING` at the end, and an engine drew for a whole lot. A term that went to an engine was hidden from the proxy's planner, and with it what the term implied.

**Fix.** Queries that share a sequence run in the proxy, row by row, and a query around the write asks for each row (`AskedRows`). So does a cursor's first step if it draws. `SourceConditions` gives each side of a join its terms before the plan is cut, in reads too.

If a locking subquery picks the rows, the writer returns them as they were before any wait (`LateDraws`). The proxy computes each change, and computes it again if the row has changed.

**Failed try.** Leaving only the draws to the proxy gave the right order, but lost the second draw that PostgreSQL makes for a row that changed during a wait. Only the writer knows of that change. It was undone.

**Cost.** A round trip for each row of such a write or cursor.

**Test.** `cases/other-paths.txt`, and the replays of `draws.txt`.
