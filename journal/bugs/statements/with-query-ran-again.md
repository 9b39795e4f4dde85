# A volatile WITH query ran again in a write with a trigger or a function

B166 and B168. Found by a model tester of stored code.

**Showed.** A customer was charged twice after a wait, and a client was told an id that was not the stored one. A subquery in `DO UPDATE` or `RETURNING` read a later snapshot.

**Cause.** The proxy ran the changes, each second test, `DO UPDATE` and `RETURNING` as separate plans. It left the last two to the writer, which takes a new snapshot for each lot.

**Fix.** `SavedSources` takes the volatile queries out for the proxy too, and `KeptRows` runs each once, as far as it is read. The proxy computes a `DO UPDATE` or `RETURNING` that reads them or a table. A write with a locking subquery that shares such a query with its result gets `0A000`, since its writer picks the rows.

**Cost.** The kept rows count as the statement's memory. Such an upsert goes row by row, and a correlated subquery there or in `RETURNING` brings its table to the proxy. These statements have other pieces than before, so an engine A of the other release may fail them during an upgrade.

**Test.** `cases/single-calls.txt` and `cases/waiting-rows.txt`.
