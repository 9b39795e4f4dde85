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

**Second try, left out.** The commit "Let a concurrent index pass the writers that came after it" added what that lacked. The statement waits only for the writers that it met, and a table's writer asks the catalog when a request's indexes differ from its own.
On real processes a model tester found no wrong answer. In 17 cases it passed a later writer only for a plain index, and the passed transaction could still load, flip, truncate and alter the table.
Beside three overlapping writers, 69 flips and four killed nodes, three plain indexes were made in 4 to 9 s, and 4,145 answers were right. But an index on `lower(s)` then waited 112 s, until the writers stopped, so no drop ran under faults.
One more index got `40001` when a node was killed, and a first run of the cases ended in `40001` on overloaded cores. It was reverted for want of that evidence, since it changes every table's writer and cures only part of the issue.
A later run with only plain indexes had 14 builds and 13 drops, of 1 to 12 s each, through seven kills and a pause, and no wrong answer. But 20 s after it, `EXPLAIN` did not show one of three indexes.
That was not traced: two were on expressions, which engine B can miss, or a passed load was never indexed. Settle that before trying again.

**Not tried.** A longer wait would stop payments for as long as the longest job.

**Test.** `YieldingTest` shows the part that is fixed. `IndexBuildTest.aConcurrentBuildEndsThoughSomeWriterIsAlwaysOpen` is expected to fail.
