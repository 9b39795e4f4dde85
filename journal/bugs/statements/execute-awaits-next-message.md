# An Execute did not run until another message came

Found by a model tester of clients.

**Showed.** A pipelined `COMMIT` kept its locks until the client sent its Sync.

**Cause.** The proxy waited for the next message, to learn whether the statement was alone.

**Fix.** In a block it does not wait. Outside one it waits 20 ms, and then runs the statement as if more followed.
Doing that for schema changes too was tried, and refused `REINDEX CONCURRENTLY` with a late Sync. Outside a block those, grants and the operator's commands still wait. They free no lock.

**Cost.** A lone write whose Sync is over 20 ms late commits as a transaction does, in more round trips.

**Test.** `SlowSendersTest.anExecuteRunsBeforeItsSync`.
