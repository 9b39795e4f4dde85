# A concurrent index waits for a moment with no open writer

Found by a model tester of clients. Open for transactions of over 1.3 s, as `index-starves`.

**Showed.** Beside three writers with overlapping transactions of 3 s, `CREATE INDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY` had not ended after 25 s. With transactions of 1 s they got `40001`. No row was wrong.

**Cause.** `IndexCommand` needs the table's lock, and queues for it for at most 1.3 s at a time, since new writers wait behind it.

The `40001` had a cause of its own. After two seconds of short waits it goes on to its longest, but any wait behind a lock that was over a second old began those two seconds again.

**Fixed in part.** Only a longest wait that fails begins them again (`Yielding`). Beside transactions of 1.0 and 1.1 s, three of four statements had been refused. Of 16 beside 1.0 to 1.2 s none was, and they took 3 to 7 s.
Beside 1.5 s they took about 20 s, and beside 3 s they had still not ended after 25.

**Cost.** Writers meet the wait of 1.3 s sooner.

**Failed try.** An index that is not unique and cannot fail took only `SHARE UPDATE EXCLUSIVE`, and made no new definition (`SameRows`). The open test then passed.
But a transaction that had loaded 100,000 rows committed them without the new index, and nothing asked for a build. Reads scanned until a later write, 24 s on.
Writers and upkeep learn of an index from the new definition, so both would need another way. A unique index also needs the open writers' rows checked at their commits. It was taken out.

**Not tried.** A longer wait would stop payments for as long as the longest job.

**Test.** `YieldingTest` shows the part that is fixed. `IndexBuildTest.aConcurrentBuildEndsThoughSomeWriterIsAlwaysOpen` is expected to fail.
