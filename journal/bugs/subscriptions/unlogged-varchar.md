# The manual understated which tables can lose unlogged rows

Found by a model tester of subscriptions. Still open, as `unlogged-then-truncated`. e0207af34 has it too.

**How it showed.** `SET UNLOGGED; INSERT; SET LOGGED; TRUNCATE` left an archive with `varchar(20)` and `numeric(12,2)` columns without the row, under `following`. The manual named only columns of a fixed length.

**Cause.** The [proof](unproven-changes.md) needs a TOAST table. PostgreSQL makes none if the longest possible row is under about 2 kB.

**What changed.** Only the description, and the test's column. The source keeps no other trace of such a spell.

**Test.** `SubscriptionProofsTest.norInATableWhoseColumnsAreAllShort`, which is expected to fail.
