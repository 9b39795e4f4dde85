# Documented edges of rights and secrets

Found by a model reading of the docs. Each was held against the promises by reading; none was changed.

| Edge | Why it breaks no promise |
| --- | --- |
| A backup holds verifiers and connection strings | A restore needs them, as one of PostgreSQL's base backups does. Only its owner can read the directory. The promise is about the activity view, logs and metrics. |
| Open cursors and written rows outlive `REVOKE` | They do in PostgreSQL. Each later statement is checked. |
| An Iceberg key reads rows that were deleted since | It reads the snapshot that it loaded with its right, which is checked again at each request. |
| `turntable.statements` has other databases' names and counts | So has PostgreSQL's `pg_stat_statements`. A role sees only its own texts. |
| No channel binding | The promise is SCRAM over TLS. A client that requires binding is refused, and `verify-full` keeps out a false server. |
| Metrics need no login | They hold no names, statements or secrets. |
| Users of an outside Spark cluster can read its jobs' tables | They run code beside the executors, which no server can prevent. |
| Earlier views over closed schemas still work | PostgreSQL checks `USAGE` only when a view is made, so one made without it cannot be told from a rightful one. The changelog asks for a review. |

[The connection limit](connection-limit-per-proxy.md) and [strings in traces](strings-in-traces.md) were fixed. That real Spark ignores `memory_limit` does weaken a role's limit, and stays a known issue.
