# After a new column, postgres.js failed a query for the rest of its connection

Found by a model tester of clients.

**Showed.** Every later run of a prepared `SELECT *` got `0A000`. The driver prepares again only if the error answers the Bind.

**Cause.** A plan is confirmed at its Execute, so BindComplete came first.

**Fix.** If the Execute came with its Bind and the statement cannot be bound again, the proxy takes BindComplete out of its buffer. That holds for every error of binding, and costs no request.

**Test.** `MessagesTest.staleStatements` no longer leaves BindComplete out of its comparison with PostgreSQL. It failed without the fix.
