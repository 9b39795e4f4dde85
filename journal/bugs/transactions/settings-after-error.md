# A failed transaction kept its settings until it ended

Found by a model tester of clients.

**Showed.** The client heard that a `SET LOCAL` was undone at the `ROLLBACK`. PostgreSQL says so with the error.

**Cause and fix.** Without a savepoint, an error undid only the work. It now undoes the settings too.

**Test.** `MessagesTest.details`.
