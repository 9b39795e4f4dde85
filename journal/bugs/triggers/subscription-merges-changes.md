# A subscription hid changes from replica triggers

One source fed both a PostgreSQL subscriber and a cluster, each with the same logging triggers. The logs differed in four ways.

- Changes to one row were merged, so an insert and a delete left no audit row at all.
- Statement triggers fired for the subscription's own statements.
- An update of a table without a key became a delete of all equal rows, and inserts.
- A deferred trigger of one source transaction was still pending at the next one's `TRUNCATE`. That error counts as passing, so the subscription tried again for ever.

| Option | Verdict |
| --- | --- |
| Never merge | Not built. Few subscriptions have such triggers, and all would pay. |
| Read `pg_trigger` before each run of changes | Not built. It costs a query for each commit, and a trigger can be enabled just after it. |
| The session says how it applies changes, and the proxy refuses merged ones at a trigger | Chosen. The write's own lock makes the answer current, and the subscription already knew how to slow down after an error. |
