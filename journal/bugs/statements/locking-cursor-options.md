# A cursor that locks rows took WITH HOLD, SCROLL and INSENSITIVE

Found by a model tester of clients, as a lead.

**Showed.** PostgreSQL refuses all three. Here a held cursor went on giving rows whose locks had ended with its transaction.

**Cause.** Nothing compared the options with the query.

**Fix.** They get PostgreSQL's errors, in PL/pgSQL too.

**Test.** `cases/locking-cursors.txt`.
