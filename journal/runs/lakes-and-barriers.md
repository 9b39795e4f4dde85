# Adopted tables, take-overs and barrier views, on record

Four promises had tests, but no recorded traffic on separate processes. `testing/promises` now has a scenario for each. **One was broken:** a followed table could show [half of its source's commit](../bugs/storage/half-of-a-lake-commit.md).
Before the fix, 72 of 1,098 reads in `lake-snapshots` showed such a state, on one node a role.

These are single runs, with 12 or 13 nodes, the lake and the clients on six cores. All but the last had that fix. Every rule held, and all 18 planted violations are caught.

| Scenario, seconds, seed | Faults | Flips | What was judged |
| --- | --- | --- | --- |
| `lake-snapshots` 70 1 | 12 | 128 | 5,416 reads, which showed 93 of 141 commits |
| `lake-files` 110 2 | 22 | 224 | 308 files of the lake, while clean-up deleted 31 of the cluster's. Of 6,931 reads, 520 met a spoiled file. |
| `take-over` 70 1 | 15 | 323 | 24 take-overs and 11 refusals. The 12 tables that lacked a later commit reported it, and no other did. |
| `barrier-views` 70 3 | 10 | 192 | 1,267 statements, each on a native and an adopted table. Through a plain view, 429 of them leaked. |

No scenario has delete files, changes of columns, expiry of snapshots or faults of the lake itself. `lake-files` spares the controller, whose restart would put clean-up off.

## Two failures that were not the product's

- **The catalog lost a commit.** A take-over's tag raced with an append, SeaweedFS 4.18 acknowledged both, and the append was gone. With PyIceberg on both sides it lost 4 of 22 appends.
  A relay now passes it one commit at a time, and then it lost none of 24. A take-over cannot see such a loss, so the manual warns of it.
- **A twin had another plan.** `amount = 13 AND id = 1 / (current_date - current_date)` failed on an adopted table's view, and not on its native twin. A view of that shape fails so without any hidden row. Each table now has a twin of its own kind.

## Pruning, probes and dashboards

A throwaway script sent random writes and dashboards here and to PostgreSQL 15. Its five tables had 100,000 or 150,000 rows: three kinds of key, none, and Parquet files that had been taken over.
The writes were updates, deletes, upserts and merges of up to 50,000 rows, some in open transactions. Values included NULL, NaN, infinities, the ends of `bigint`, and long and astral text. The queries ran on both engines, in 11 time zones and across changes of clocks.

None of 998 queries and 149 writes differed. That is a small sample, from two runs on crowded cores without faults, and nothing confirmed which fast paths it reached.
