# What became of the work that CI refused

CI refused d1c98c8f for [one failure on the Spark cluster](../bugs/waits/first-run-on-spark.md). Its commits were lost, but its tree was recovered, and is commit 7c79b016.
That is merged into the history and not into the tree, because the round after it was only for correctness.

## Left out

| Kind | What |
| --- | --- |
| Features | Aggregates of users, composite columns, `REASSIGN OWNED` and `DROP OWNED`, and the functions that fill a record from JSON |
| Speed | Even spacing of the catalog's batches, relays' timing, loading tables ahead on a joining engine, merged chunks of large upserts, turns taken together at a busy row, shared merges of aggregates, and the pace of heap growth |
| Measurements | Its benchmarks of Spark and of a warehouse, its charts, and its figures, which describe that code |

## Fixes that were taken

- [A cut-off proxy kept its clients](../bugs/waits/cut-off-proxy-kept-clients.md)
- [Loads were given up](../bugs/waits/loads-given-up.md)
- [Flips put off a short write's deadline](../bugs/waits/pieces-of-a-short-write.md)
- [One table pushed out the past of others](../bugs/storage/past-crowded-out.md)
- [A simulated client stayed in a failed transaction](../bugs/checks/no-rollback-after-an-unknown-piece.md)
- [A time in an arbiter's condition](../bugs/statements/zone-in-arbiter.md), [a duplicate's detail](../bugs/statements/key-detail.md) and [bad PL/pgSQL](../bugs/definitions/bad-bodies-accepted.md)
- [A failed transaction's snapshot](../bugs/transactions/snapshot-of-a-failed-transaction.md), and [`53200` behind many new keys](../bugs/memory/two-large-writes.md)
- A row that moved between partitions fired no triggers (B164)

The tests of the first three came with them. They pass here, and were not run again without their fixes.

## Bugs that it knew, and that are open here (B252)

| Bug | In that tree |
| --- | --- |
| A locking subquery runs though the statement never gets to it (`subquery-locks`) | Mostly fixed by `Demand`, which brought a new gap in sequences |
| A worker on a queue loses until it gets `40001` | Fixed by `RightOfWay`, which does not come apart from the new queue at a busy row |
| A few slow payments make a ledger's pieces fall back for good, and waiting pieces change places | Fixed as a part of that queue |
| Heaps that grow on every core stall a node | Fixed by the pace of heap growth |
| A statement that runs again skips values of a sequence (`serial-gaps`). Two cases in CI did under load, perhaps by draws that were sent twice. | Open |
| A locking subquery in both `DISTINCT ON` and `ORDER BY` gives `42P10`, and `OPEN` of a `CONSTANT` cursor that is NULL is accepted | Open, and not tried here |
| Pieces starve at two saturated rows, and a large upsert may leave rows unlocked through a flip | Open, and not tried here |
| Clients that stay on a slow proxy hold up others | Open |
