# A subscription left rows behind

**How we knew.** Reading the follower for what it takes on trust gave a list of guesses, which were tried on a cluster beside a real PostgreSQL. In the first
three below, the state stayed `following` and the cutover succeeded. `SubscriptionsTest` has them all.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `ALTER TABLE` rewrites a table that waits for its copy. It arrived empty. | An older snapshot sees no row of a rewritten table. | Lock the table, and compare its file's number at the snapshot with the present one. If they differ, take a new snapshot. |
| A table leaves the publication and comes back, or is dropped and made anew. Rows were missing or left over. | Progress knew a table only by its name. | Each copy records the ids of the table and of the catalog rows that publish it. When none of those lasts, it needs a new copy. |
| An unlogged table, a publication of inserts only, or a role with `default_transaction_read_only = off` | The cutover did not ask. | It refuses. |
| A table is copied later than the others. Half a transaction showed under `following`. | The state did not wait for the stream to reach the copy's position. | It is `copying` until then. |
| A cutover runs after clients have used a sequence here, as a thawed controller's might. | `setval` with no condition | Sequences only go forward. |
| The source is frozen. The lag stayed at zero. | Silence was taken for being up to date. | A silent source is asked twice a second. |

Also, dumps of PostgreSQL 17 and later set `transaction_timeout`, which failed the manual's first step. And the rule that hides a connection string in
`pg_stat_activity` showed the password of a role that had "subscription" in its name and a `CONNECTION LIMIT`.

**Rejected.** Locking every table before the snapshot, as `pg_dump` does. A new slot waits for open transactions, and one of those may wait for our lock: a deadlock
that the source cannot see.

**Wrong guesses.** Odd values in keys, odd names, unchanged large values, rows that move between partitions and swapped unique values were all applied rightly.
