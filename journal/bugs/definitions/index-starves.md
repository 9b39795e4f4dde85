# A concurrent index waits for a moment with no open writer

Found by a model tester of clients. Open, as `index-starves`.

**Showed.** Beside three writers with overlapping transactions of 3 s, `CREATE INDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY` had not ended after 25 s. With transactions of 1 s they got `40001`. No row was wrong.

**Cause.** `IndexCommand` needs the table's lock, and queues for it for at most 1.3 s at a time, since new writers wait behind it.

**Considered, not tried.** A longer wait would stop payments for as long as the longest job. A fix lets an open writer commit under a newer definition, with its rows checked against the new index. That is a change to the commit's checks.

**Test.** `IndexBuildTest.aConcurrentBuildEndsThoughSomeWriterIsAlwaysOpen` is expected to fail.
