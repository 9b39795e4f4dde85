# What a trigger saw, and whom it ran as

Scripts that were played on both PostgreSQL and a cluster showed these.

- A `STABLE` trigger function took a snapshot of its own, and so saw its statement's earlier rows. It now borrows the statement's view.
  A write without triggers has no view. Taking one for every write to a parent would slow them all, so the `AFTER` triggers of its cascades refuse such a read.
- A trigger that was deferred inside `REFRESH MATERIALIZED VIEW` fired at the commit, with the rights of whoever had asked for the refresh. That now gets `42501`.
- The `AFTER` triggers of a row that moved between partitions fired after its cascades, and not before.

The same scripts met a cliff. Once a trigger had written its own table, each later row of the lot cost a round trip, to learn whether it had been touched.
Asking about the whole rest of the lot would take time by the square if every row's trigger writes. So the number of rows asked about doubles, and starts again from one at each such write.
