# Small differences that only some paths have (open)

Found by the replay of the cases.

**Showed.** `pg_stat_user_tables` lacks an uncommitted table. `pg_prepared_statements` shows one statement of a string, and a later time. `PG_CONTEXT` leaves out a function's schema. An access list is sent in binary as `text[]`. `PREPARE` or Describe of a write takes no lock, so it can get `0A000` behind a change of a result column's type (generated seeds 851 and 856). A `MERGE` with a trigger keeps a weaker lock on a row that it no longer deletes. With a trigger, an upsert that leaves its partition gets `23514` for `0A000`, an unread column of a sorted subquery does not fail, and `suppress_redundant_updates_trigger` skips a row that PostgreSQL rewrites for its generated column.

**Cause.** Each has its own. None was traced.

**Fix.** None was tried, but for `conkey`, which is now NULL for a check of no column.

**Cost.** None.

**Test.** The open case `details-by-path`. `replays-left-out.txt` names the replay of each.
