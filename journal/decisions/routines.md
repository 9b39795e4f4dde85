# Stored functions

## The problem

An application such as pgledger keeps its logic in functions, and could not even be restored. A function's statements must move between engines like any
others, and a function may be called for each row of a statement that an engine runs.

## Where a call runs

| Option | Verdict |
| --- | --- |
| In the engines | Not built. Spark has no such thing, so these statements would hold tables on engine A. |
| The engine calls back into the proxy | Not built. A writer would wait for user code while it holds rows, and that code may want the same writer. |
| Inline SQL functions | Not built. It covers no PL/pgSQL, so the general way is needed anyway. It remains open as a speed-up. |
| Cut the statement into pieces | Built. Engines run the largest parts that call nothing, and the proxy's kernel runs the rest, row by row. |

An engine is sent the whole text and a piece's number, and works out the same cut. So pieces need no new message, and drift checks see ordinary statements.

For a write, the proxy computes the changes, has their rows locked, computes again those that changed meanwhile, and sends them in lots. It sends what it holds before
a function's statement looks at the same table. `CallingWrite` has the old and the new row at hand, and is where row triggers belong.

## Variables

Only the binder can tell a variable from a column. A body's statement is bound once to find its variables, and then rewritten with a parameter for each. From there it is a
prepared statement, with the same plan cache, rights and drift checks. Passing variables through the binder to the engines would have made every cache key depend on a frame.

## Never twice

The executor starts a statement again after a stale plan or a flip. A function may have drawn from a sequence or sent a notice by then, and a savepoint undoes neither. So a
statement that has entered a routine fails with `40001` instead. Each statement inside still starts again by itself, which is what hides a flip.

`WHEN OTHERS` lets `0A000` pass. Otherwise a feature that Turntable lacks would become a wrong answer.

## Overloads

The routines of one name fill numbered slots among their schema's relations. A plan records its look-ups of names, including the first empty slot, so a new overload
makes it stale with no new mechanism.

## Results

- pgledger's schema restores whole, and its dump from here equals PostgreSQL's but for the owner of `public`.
- For 60 s, pgledger's transfers ran through 154 flips and 4 kills of an engine or the catalog. None of 720 was lost or doubled, and 205 audits through stable functions balanced.
- `bench --payments function` passed its audit through 19 moves. It served only 55 payments a second, on three shared cores with a cold cluster. It has not been profiled, or timed on a quiet machine.
- Pagila and Formance still need triggers, aggregates, `NOTIFY` and composite columns.

## Wrong guesses

- An early read was thought impossible inside a routine, since a transaction has begun by then. A stable function's view is no transaction. Its rows came in the client's
  format and were read as values, which ended a proxy.
- A routine names its types by id, so that no change to them need touch it. But `ATTACH PARTITION` gives a table a new id. The random schemas found that in their first 16 seeds, and
  also a dump that put a procedure before the table whose array type it takes.
- The steps of a statement with several writes each took a view of their own, so a stable function saw the earlier ones. They now share one.
