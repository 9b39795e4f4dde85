# A failed export kept its delete

Found by a model tester of clients.

**Showed.** `COPY (WITH d AS (DELETE FROM t RETURNING *) TABLE d) TO STDOUT (ENCODING 'latin1')` met a euro sign, gave `08007`, and left the table empty. PostgreSQL gives `22P05` and keeps the rows. A client that dies during the export loses them too.

**Cause,** by reading. `CopyCommands.unload` lets a lone statement commit before any row is encoded.

**Fix.** The query of an export is never alone if it writes, so the transaction commits only after the last row is encoded. `EXPLAIN ANALYZE` also runs an inner statement alone, but nothing that it does afterwards depends on the rows.

**Test.** `UnfinishedStatementsTest.anExportThatFailsKeepsNoWrite`.
