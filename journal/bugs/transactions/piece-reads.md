# A piece read half of a transfer, or an old row (B154, B155)

Found by a model tester of transactions in one piece.

**Showed.** With two writers, a piece stored a total of 1,100 where every committed state gave 1,000, if the table that it only read was flipped meanwhile. And a piece stored an old rate after a write under `LOCK ... IN EXCLUSIVE MODE` had been acknowledged.

**Cause.** A piece takes no read point. It relies on a `GLANCE` lock on each row that it reads, and two things got past that lock.

- A hand-over passes on only kept locks, yet continues the tenure. The leader asks its own tables again just before it sends the commit. It cannot ask the partner's, whose glances were not kept.
- A holder of `EXCLUSIVE` locks no rows, and the piece's `ACCESS SHARE` passed its table lock.

**Fix.** When a partner seals, it keeps a glance at every key that it has read. So these pass on at any hand-over, not only at a flip. They are a part of their own, because one mode for a glance and `FOR KEY SHARE` together would be stronger than both.
A read also borrows `ROW SHARE`, and without it the piece goes statement by statement. Reading the code showed that a batch's kept locks always named the table as `ROW SHARE`. They now name `ROW EXCLUSIVE` if it had that; this has no test of its own.

Requiring the table's epoch at the commit was the other option. It would have missed the hand-overs within one epoch.

**Cost.** One more table lock for each table that a batch only reads, and one encoded list of keys for each of a partner's tables. A piece falls back while a table that it reads is held or wanted in `EXCLUSIVE` mode.

**Test.** `ClusterSimulationTest.aPieceReadsOnlyWholeAndCurrentCommits`, whose three scenarios failed before. In `testing/model/glances.pml`, `NO_KEEPING_READS` and `NO_TABLE_LOCK` are the old code, and Spin finds both.
