# Failed steps and random errors are retraced on the same values

**Problem.** [Giving values back](giving-values-back.md) missed two kinds of statement, which were the known issue `kept-draws`.

- A write in `WITH` has ended before its reader starts. If the reader failed at the third of nine rows, PostgreSQL had used three values, and Turntable nine.
- The second run that finds a bad row got other values from `random()`. It failed elsewhere or not at all, so nothing went back.

## Steps

| Option | Result |
| --- | --- |
| Give every such write turns | [Tried](../bugs/statements/with-turns.md). A copy of 500 rows took 3 s in place of 0.05 s. |
| After a failure, run the whole statement again by turns | Not built. At that rate 100,000 rows need ten minutes to fail, and triggers would fire twice. |
| Count back from the reader's bad row | Not built. It needs rows that map one to one, so a filter or `ON CONFLICT` ends it. |
| Halve the passed rows until the error goes | Not built. It cannot tell a reader that sorts, and so needs all rows, from one that does not. |
| Ask each step how far it had got at a row | Chosen |

`StepDraws` goes backwards. It asks the step that failed how many rows it had asked of each earlier one. It asks that one what it had drawn, and asked for, when it returned the last of those rows, and so on.
A step that nothing has read gives back everything, if the plan would have come to it only after the one that failed.

| The step ran | It answers by |
| --- | --- |
| On an engine (`StepOnEngine`) | A second run on any node, which takes no lock, stages nothing and cannot draw (`RetracedStep`). Its input comes row by row and is counted (`CountedRows`). |
| In the proxy (`StepInProxy`) | The marks that its rows have anyway. It may have called routines, so it never runs again. Each row that it asks for is noted as a draw from a made-up sequence. A query that an engine runs for it is retraced (`TracedPiece`). |
| In a piece | The piece is refused, and runs statement by statement |

A statement that succeeds pays for one more field in each step's reply: the ranges that it drew, and its seeds. A few rare forms pay a round trip for each row, since no count would be right for them:

| After an earlier step has drawn | It then |
| --- | --- |
| A subquery for each row reads that step, and may stop early. The kernel would read all its rows once. | Takes turns (`StepInputs.escapesCounting`) |
| A write with triggers or functions reads that step in `RETURNING` or `DO UPDATE` | Takes turns |
| Such a write reads that step, and its `RETURNING` may fail or the proxy computes its `DO UPDATE` | Writes row by row |

So does such a write in `WITH` whose `RETURNING` has an effect. The turns showed another bug: a step that took them left `RETURNING` and `DO UPDATE` to its writer, which has none of the rows that come by turns.

**No value twice.** All goes through the session's `DrawLog`, and so through the catalog's test that the sequence still stands at the end of one unbroken range.
A second run is only a question, so it may be sent twice. It counts only if it gives the same error, or rows with the same digest. Rows that are read where nothing counts them are all taken as seen.
Nothing goes back after `currval` or `lastval` has been called in a later step, nor from a step whose later rows have raised notices, since either may have shown a value.

**Wrong guess.** Readers that did not draw themselves gave nothing back, which looked like helper threads reading ahead. Those statements had run as pieces.

## Random values

| Option | Result |
| --- | --- |
| One seed for a statement | Not built. A batch calls one function for all its rows and then the next, and a second run takes them in turn. |
| Record the values | Not built. A large load would hold all its UUIDs. |
| Report the second run's error | It need not fail at all. Kept only for real Spark, whose tasks call in no fixed order. |
| A seed for each place that calls such a function | Chosen (`ChancePlaces`, `ChanceLog`). The clock has no seed, so its readings are recorded. |

The node that computes the rows chooses the seeds, and they travel with a draft. If the proxy chose them, an attempt that goes on with a draft would start the same series again, and could store a UUID twice.
A batch that fails is now replayed on its own random values too. Before, it got new ones, and so could lose its error.

## What remains

In each of these cases the values leave a gap.

| Case | Why |
| --- | --- |
| Another session has drawn meanwhile | To give the values out later would break their order. |
| Another transaction has changed the step's rows meanwhile | The second run reads the snapshot, so its rows differ. |
| A notice or `currval` may have shown a later value | It must not be given twice. |
| The reader is a join, as in `UPDATE ... FROM w` | PostgreSQL has no one answer. With nine rows and a bad third, 15.20 used three values under a nested loop, and nine under a hash join. Turntable hashes them. |

The clock's readings are recorded up to 1,048,576 for each place, which is a stated limit. Any number needs a bound, as they take memory.

Real Spark splits a query among tasks that call `random()` in no fixed order, so no seed says which row got which value, and its run cannot be repeated. A write that failed there by chance
takes the error of a second run on new values, and keeps its values if eight such runs all pass. A step that Spark ran with random values keeps its values, and those of the steps that it read.
The only exact way would be to keep all such statements off Spark, also those that succeed. None of this has been run on Spark.

**Test.** `cases/failing-steps.txt` and `cases/failing-writes.txt`.
