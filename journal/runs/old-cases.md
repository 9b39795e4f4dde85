# The cases of fixed bugs, run again

They had not run since batches, wider pieces, triggers in pieces, leased sequences and the controller's deputy. The build was d6314d952, on four cores of a busy machine.
No run lost data or showed a wrong row.

| Of 423 cases | Count |
| --- | --- |
| Held at once | 379 |
| Failed, and then held on a new cluster | 6 |
| Failed for a known limit | 2 |
| Held later, each on a new cluster of a1eb202dc | 34 |
| Not run | 2 |

Twelve more need Spark built in, and were not run either.

## How they ran

A new cluster for each case took 35 to 90 s, which would have reached a quarter of them. So 28 had a new cluster, and 359 had a new database on a cluster that was kept, or its first database if they read Iceberg.
The 241 that touch no node ran three at a time, and took about five minutes. Up to four clusters shared the cores.

That has costs. A case that needs a race can miss it, and one case sees what another has left. `migrate --dry-run` looked in the first database, so its cases could pass for no reason: five such passes were repeated on new clusters, and held.

## Failures

| Case | What it got | Verdict |
| --- | --- | --- |
| `engine-b/wrong-3.jsonl` | One `0A000`, for an array of a domain over an array | A known refusal. The other 11 are right on both engines. |
| `lake/partitions_are_not_pruned` | 979,981 rows scanned for a day of 20,000, under a random key | The known issue `partition-under-random-key`. Its other half holds, with 21,568 rows after an append. |
| `operator/undo_steps_take_wrong_delete` | No `docs/past.md` | The case: that page is now `docs/sql/past.md`. It holds when given that page. |
| `usage/dry_run_chained_writes` | "1 unchecked" | The kept cluster: its tables were not in the first database. It holds on a new one. |
| `moving/engine_a_off_drops_advisory_locks` | Other cases' tables were on engine A | The kept cluster. It holds on a new one. |
| `user/long_job_dies_with_engine_a` | `migrate` exited with 1 | Probably other cases' tables too, but its output was not kept. It holds on a new cluster. |
| `definer/nested_triggers_kill_a_proxy` | `40001`, and no dead node | Probably too few cores. Alone it gets `53200`, and holds. |
| `moving/restart_fails_controller_views` | 4 of 3,142 reads got `40001` ("a node is not getting on") within 5 restarts. Another try was cut off at 240 s, which is too soon for a case that restarts for that long. | Probably too few cores. Alone, none of 30,072 reads failed in 48 restarts. |

The last two failed while three or four clusters shared the cores. Neither was traced, or run on a4f7e0ac, so it is not known whether that release does better when it is starved.

## Not run

`spark_avg_holds_every_row` needs Spark. `cold_engine_stalls_clients` needs eight quiet cores, and shows the known issue `cold-cluster`.
