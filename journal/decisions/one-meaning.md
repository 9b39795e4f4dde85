# One statement, one meaning

Four rules, [stated in the architecture](../../server/proxy/src/main/java/turntable/proxy/package-info.java), and how far each is in one place. No cost was measured.

| Rule | In one place | Not so | Cost |
| --- | --- | --- | --- |
| One commit | `placeOfNext` decides, and `Place` carries it | `commitWork` does not ask for that value. Its three callers test it. | A write after another statement of its request commits through the proxy, as does every `COPY`. |
| Shortcuts | `Need` and `Shortcut` admit a plan to the cache, an early read, an early write and a piece. `Invocation.Question` is the key. | Each path tests the transaction's state itself. Templates, bulk writes and the Spark cluster keep their own tests. | A write with a function waits for its read point, and a query with one is never cached. A transaction with a saved subquery goes statement by statement. |
| A piece's reads | `BorrowedTable` | | One more table lock for each table that a batch only reads. |
| Bound by id | `Rights` checks a plan's uses, and `NamedSchemas` a command's names | Generated texts name built-in functions by `pg_catalog`, which no user can change, and not by id. | Longer generated texts. |

Moving to lists of what is allowed was not only tidier: [a piece had been running a kind of plan that it could not](../bugs/transactions/piece-read-saved-rows-as-empty.md).

## Admitted holes

| Hole | Verdict |
| --- | --- |
| A cursor or a written transaction outlives `REVOKE` | PostgreSQL 15.20 does the same, in a side-by-side run. Rights are promised for each statement. |
| An Iceberg key reads rows that were deleted since | It reads the snapshot that it loaded, and each request checks today's rights. |
| A view over a schema that is closed to its owner works | So it does in PostgreSQL, in the same run. An old view cannot be told from one made before a `REVOKE`. |
| `CONNECTION LIMIT` on each proxy | [Fixed](../bugs/rights/connection-limit-per-proxy.md) |
| Real Spark ignores `turntable.memory_limit` | Open, and not tried. Spark shares one pool among its tasks. |
| Strings in traces | [Fixed](../bugs/rights/strings-in-traces.md) |
| `turntable.statements` shows other databases' names and counts | So do `pg_database` and `pg_stat_statements`. The texts are withheld. |
| Backups hold verifiers and connection strings | So do PostgreSQL's. The promise is about the activity view, the logs and the metrics. |
| No channel binding; metrics without a login; an outside Spark cluster's users | None is promised. The metrics have no names or texts. |
