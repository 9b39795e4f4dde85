# A row that changes partition needs no `EXECUTE` on an index's function

Found by a model tester of the fixes.

**Open,** with no test. Nothing has been tried.

**Shows.** Such an update succeeds where PostgreSQL gives `42501`.

**Cause.** By reading: `IndexRights` asks for nothing if no indexed column changes, though a move is an insert.
