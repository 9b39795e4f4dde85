# Upserts and MERGE, a chunk at a time

**Problem.** An upsert or a `MERGE` of 3 million rows ran at 50,000 rows a second, against 160,000 and 60,000 for PostgreSQL, and 440,000 for DuckDB.
Half of the profile was looking up single rows: once to lock each, and several times more to trade its lock for a claim. An upsert also opened its `DO UPDATE` query once for each row.

| Option | Verdict |
| --- | --- |
| A draft that catches up, as a plain `UPDATE` has | Not built. A draft keeps only the new rows. Catching up would need each proposal again, since another's insert or delete changes which branch a row takes. |
| Look rows up in batches, but still lock each | Not built. The locks and their trade would have stayed, and the row-by-row code would have changed for short writes too. |
| Compute a whole chunk with no locks, and then claim it if nobody has touched it | Chosen. No message changes, and the result is folded as any chunk is, so flips need nothing new. |

The fast way never waits for a lock and never raises an error. If a key repeats, a constraint or an expression fails, a key column changes, or another transaction has
locked or written a row, the chunk is thrown away and goes row by row. So waits, deadlocks and the first error stay in PostgreSQL's order.
A `DO UPDATE` that calls `nextval` never takes the fast way, since it would draw twice.

Chunks double from 16,384 rows to 524,288 while they succeed, and start small again after one that did not. That bounds the wasted work.

**Limits.** One concurrent write slows its whole chunk, so a busy table gains little. Sending only the touched rows the slow way would cure that.
Tables with a second unique key, foreign keys and `RETURNING` still go row by row.

[The run](../runs/beside-duckdb.md) has the figures.
