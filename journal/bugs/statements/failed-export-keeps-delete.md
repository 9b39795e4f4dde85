# A failed export kept its delete

Found by a model tester of clients.

**Showed.** `COPY (WITH d AS (DELETE FROM t RETURNING *) TABLE d) TO STDOUT (ENCODING 'latin1')` met a euro sign, gave `08007`, and left the table empty. PostgreSQL gives `22P05` and keeps the rows. A client that dies during the export loses them too.

**Cause,** by reading. `CopyCommands.unload` lets a lone statement commit before any row is encoded.

**Open,** with no test. Passing `Place.FOLLOWED` there should cure it, but was not tried.
