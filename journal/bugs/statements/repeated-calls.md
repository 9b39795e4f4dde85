# Calls ran, and failed, for rows that were never reached

Found by model testers of stored code, and by counting calls beside PostgreSQL.

**Showed.** Past the first row of `SELECT INTO`, a loop's `EXIT` or a `LIMIT`, `nextval`, `set_config` and stable functions still ran, and a later row's error failed the statement. A function in `FROM` ran under a false `NOT EXISTS`. A loop locked ahead after 200 rows.

**Cause.** Only volatile routines and advisory locks waited for their rows. An engine dropped the rows of a chunk that ended in an error.

**Fix.** Every routine is called row by row (`Pace`). A query with effects that is read bit by bit finds its rows in the proxy. An engine gives a routine the rows before an error. Loops with effects fetch as PostgreSQL's do.

**Cost.** In a procedure or a `DO`, a loop that draws or locks makes a round trip for each row: 0.5 to 4.5 ms on an overloaded machine. A model tester's loop over 3,000 draws went from 0.1 to 13.6 s.
That is open, as `slow-loops`. `LongLoopTest.aLoopDrawsForSeveralRowsInOneRoundTrip` counts the draws, and is expected to fail.

A loop whose `LIMIT` fits in its first fetch has no cursor. With one, a worker that had waited took two round trips for each of 19,000 rows that had dropped out, and passed its 30 s in the replay through a function.

**No bug.** A stable call that reads no column runs once in a comparison, and PostgreSQL runs it for each row unless it uses an index. Its manual (38.7) lets the optimizer make one call of many for a `STABLE` function, and requires `VOLATILE` of one with effects. That is among the docs' differences, and the case now counts a volatile function's calls.

**Test.** `cases/rows-reached.txt`, `cases/routine-differences.txt`.
