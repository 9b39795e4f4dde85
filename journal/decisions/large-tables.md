# Large tables: probes, pruning, holds and decoded columns

All figures are from three cores of a busy machine, shared by a whole cluster of one node a role with 3.3 GB engines. Most are single runs, and repeats differed by up to two times.

## Looking keys up together

**Problem.** A load asked for one page for each row, in the rows' order. Adding 200,000 random keys to 6 million ended in `40001` after 9 s, since a loop of sound requests looked like one long wait.
That now takes 2.4 s. Storage's answers count as progress, and `ProbedKeys` finds many keys in one sweep of a run.

| 200,000 rows into 24 million UUID keys, seconds | PostgreSQL 15 | Here |
| --- | --- | --- |
| `INSERT` | 1.9, 2.3 | 2.9, 3.3, 3.5; 9.5 just after a restart |
| `MERGE`, half of them matched | 15, 17 | 41, 46; 63 just after a restart |
| The same as an upsert | 3.4, 3.8 | 26 |

An insert probes once, at its end, when its rows are sorted. The other two lock their rows in chunks of 16,384, in the statement's order.

| Tried | Result |
| --- | --- |
| Bringing a chunk's pages into the cache | Not built: 16,384 pages are 650 MB. The rows that were found are kept instead, by run, so they serve any snapshot. |
| Probing the statement's snapshot ahead of the chunk | The claim that follows a chunk looked each key up again, and the writer's head has other runs. Those two took a third of the time. A run is now probed at its first look-up. |
| That change, with longer requests | The single look-ups left the profile, but no gain in time showed: merges took 27 and 33 s before it, on a table with fewer small runs, and a machine with another load. |

**What stands in the way.** Each chunk sweeps the whole table, and so does each 32,768 keys of a merge's join: about twenty sweeps, where two would do. The decoded keys are 1 GB, more than the cache.
Of a merge's 29 s of processor time, 22% went to the network, 21% to the join's scan, 18% to probes, 11% to the collector, and 11% to locks and claims.
Sorting the source by key would leave one sweep, but changes which row fails first. A filter of keys for each file would spare new keys any page, and is a change of format. Neither was built.

## Pruning every layer

Skipping a newer row would bring back the older one that it hides. So a file or page that cannot match is skipped only if no older layer may match among its keys (`WantedKeys`). Otherwise its keys alone are read, as deletes.
One day of 20,000 rows, after nine more were appended, went from 201,568 rows scanned to 21,568.

A page of the oldest run that no newer row falls into needs no key, unless the query does. The chunk then carries the place at which a scan would go on in newer files.

A partition under a key such as `(id, day)` is still not pruned. That needs the partition in the stored order, and then a look-up by `id` alone must try each partition.

## Holding a compaction's files

A node's heartbeat now carries the oldest position of its upkeep, as a proxy's does of its statements. The catalog's fence is unchanged, so a lost hold costs the work and never a file.
A lease in the store was rejected, since the swap would still be refused behind the horizon. The hold is on every database, because upkeep does not know its table's.

## Join order

Any join without a key was taken for a foreign key, so two dimensions that share seven countries looked tiny when joined. Bounds in the manifests say nothing of text, and stored statistics would need a format and upkeep.
Instead the planner reads four pages of each such column, smallest table first, and stops at one that looks like a key. It only ever lowers a guess of distinct values, so joins by keys are planned as before.
The query that was cancelled at 20 s takes 0.7 s.

## Decoded columns of adopted files

A row group's column is packed at its second read, so a cold scan pays nothing. One that was evicted needs eight times as many reads to return.
Warm milliseconds on 12 million rows in 120 files, the best of two. All answers agreed. *Before* is A in [an earlier run](adoption.md#scans-are-not-tuned), where DuckDB was up to twice as slow.

| Query | DuckDB 1.5 | Before | A | B |
| --- | --- | --- | --- | --- |
| One day | 15 | 22 | 9 | 6 |
| `count(*)` | 15 | 83 | 24 | 20 |
| A merchant's month | 49 | 81 | 31 | 25 |
| Top merchants | 113 | 165 | 112 | 81 |
| Star join | 287 | 728 | 264 | 290 |
| Monthly totals | 2,417 | 670 | 161 | 171 |
| One UUID | 77 | 1,424 | 31 | 35 |
| Latest 20 | 183 | 1,484 | 482 | 452 |
| Distinct customers | 246 | 1,447 | 641 | 594 |
| A week's median | 40 | | 178 | 188 |

Over all 18 queries the geometric mean is 0.51 times DuckDB's on A, and 0.39 on B. Without the three that DuckDB does worst, it is 0.93 and 0.69.
The last three rows were not profiled. The first of them makes a UUID for each row that it then drops.
