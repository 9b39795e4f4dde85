# What a drift check repeats

## The problem

Samples and verified tables ran a statement again at a read point. That stands for the client's run only if the run read nothing else.
A write that waits goes on with newer rows, a write by key has no read point, and a piece's step gets values from its writer.
With a planted fault, 13 of 14 jobs in `SampledPathsTest` raised no report, and a verified table stored wrong values. Only the chosen designs were built, so the others have no measurements.

## A verified write that meets newer rows

| Option | Why not |
| --- | --- |
| Refuse it, and run it again at a new snapshot | PostgreSQL keeps the snapshot. On a busy row it might never finish. |
| Take it for one that cannot be compared | The first wait would move the table to A, and tables of payouts have waits. |
| Compare the whole statement again at a later read point | Its subqueries and joins would see other rows than the writer gave them. |
| **List the queries that the writer ran, with their inputs, and run those on both engines** | Chosen. Every such query passes through `Execution.open`, so the list is complete for any kind of write. |

The list starts at the first newer row. Otherwise each verified write with `RETURNING` would be compared twice.

## A sample of a run on a writer's newest rows

| Option | Why not |
| --- | --- |
| Send a run that is due for a sample down the general path | A piece would hold its busy row for several round trips, once a second for each proxy. |
| Repeat it at a read point after its commit | A deleted row is gone by then, and `WHERE status = 'new'` no longer holds. |
| Let the proxy mark a request to be recorded | A function's rare branch would seldom be in the marked call, and batches would need the mark too. |
| **Let the writer keep one run a second of each statement, for the sampler to fetch** | Chosen. Requests do not change, and the rows travel as a transaction's new table, which any engine node can read. |

The kept rows are those that B looked for. If it looked up the wrong key, the right row is not among them. So the same values also run on the whole tables.
They are not laid over the tables, since that could give a unique key two rows, and a false report.
