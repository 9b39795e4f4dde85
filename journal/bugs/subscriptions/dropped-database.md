# A subscription outlived its database

B213, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** After `DROP DATABASE` it could not be dropped.

**Cause.** It knows its database and its owner by name, and nothing kept those.

**Fix.** Dropping either is refused, as in PostgreSQL. One that is stranded already can be dropped.

**Cost.** Renaming its database is refused with `0A000`, where PostgreSQL allows it.

**Test.** `SubscriptionCutoverTest`.
