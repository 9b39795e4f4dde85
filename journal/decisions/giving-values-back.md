# A failed statement gives back the sequence values that it drew ahead

**Problem.** A statement draws for a batch of rows in one request to the catalog, and only then tests them. If the second of nine rows failed, PostgreSQL had used two values, and Turntable nine.
A query that failed on a value also lost its whole batch, so `RETURN QUERY` gave no rows from before the error. The cases `failing-insert` and `drawn-rows-before-error` showed both.

## Not drawing ahead

| Option | Result |
| --- | --- |
| Draw for each row when it is written | Exact. 2,000 rows took 2.5 to 2.9 s, against 0.03 to 0.08 s. |
| A dry run on made-up values first | Not built. Every load would do its work twice. |
| Guess the values, and draw at the end if the sequence still stands there, as pieces do | Not built. A load would never end beside short inserts. |
| Draw ahead, and give back after a failure | Chosen. Only a failure pays. |

## Giving back safely

`GiveBack` moves a sequence back only if it still stands at the statement's last value. That alone is not enough: a request that is sent twice, or that passes a `setval`, could find the same value again and undo another's draws.
So the catalog counts *turns*. Anything but a draw ends one, a draw says which it was in, and a request from another turn does nothing. Before cluster version 7 a draw says 0, and nothing is sent.

The first design had the engine give back. That could repeat a value: if the engine's answer is lost, the proxy sends the same draft or spare values again, and that attempt may succeed.
So an engine only reports what it did not need, and the proxy gives it back once it has taken the failure as final.

**What remains.** If another session has drawn meanwhile, the values leave a gap. To give them out later would break their order. They were drawn before the failure was known, so only the first option could prevent it.

Writes in `WITH`, and errors that depend on `random()`, [came later](retracing-steps.md).

## Which values

| Statement | How |
| --- | --- |
| An insert or a `COPY` that draws once for each row | From the number of the bad row. `BulkDraft` now finds the first, among checks, stored keys and the load's own duplicates. |
| Any other write on an engine | It runs again, row by row, on the same values and without locks (`UnusedDraws`). What is left goes back, if it fails with [the same error](../bugs/statements/shown-values-given-back.md). |
| A read | Likewise (`RetracedRead`), but only if both runs gave the same rows, since the first run's may have been seen |
| A write with triggers or functions | Each waiting row keeps a mark (`Traces`), and the bad row is found by halving, as it was for notices |
| Real Spark | The stand-in, which confirms Spark's errors anyway, takes Spark's values again |

Telling each operator which of its rows had failed was considered. It would have ended at the first join, and `random()` would have made it unsafe. A second run needs no code in any operator.

**Wrong guess.** Replaying a batch whenever it had drawn missed `12 / (4 - id) + nextval('s')`, which fails before its first draw. The choice is now made from the expressions (`Pace.DRAWING`).

PostgreSQL's `COPY` reads 1,000 rows before it looks at their keys, so a duplicate keeps the values up to there.

**Test.** `cases/failing-writes.txt`, `cases/routine-differences.txt`, `SequencesTest` in the catalog, and `SparkEngineTest.storedCodeGetsTheValuesDrawnBeforeABadRow`.
