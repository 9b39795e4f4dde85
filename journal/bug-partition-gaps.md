# Three differences that stay open

Each has an open case in `cases/combined-definitions.txt`. None loses a row, and no fix was built.

- `only-index`: storage keeps one index for all partitions. To hold for only some of them, it would have to be a partial index that is built again as each joins.
- `partition-new-id`: an object id is also the key of a table's versions in the catalog and in every cache. A table that was attached and detached under one id would
  reuse version numbers with other rows.
