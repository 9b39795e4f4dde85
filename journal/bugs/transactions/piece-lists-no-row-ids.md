# A table without a primary key lost a piece's updates after its writer's pause (B287)

**Found by** a model tester of writers. A row with 6 acknowledged increments had 1.

**Cause.** A writer that is back from a pause has an old head, and a lone write by key then rests on the catalog's check of keys alone. Without a primary key that key is the row's id.
A piece's part left out every row id, where the other paths leave out only those of new rows.

**Cure.** It lists each id that it has looked up. The part also names the engine of the node that made it, and no longer the one in the request, so the fence can see who ran a piece (B299).

**Test.** `MissedPiecesTest` has a stand-in commit pieces while the writer hears nothing. It gave 10 for 410.

**A failed try.** The first test lost the commit's answer instead. That passed without the fix: a piece that keeps a lock makes its writer catch up when its outcome is unknown.

**Cost.** The catalog remembers one more key for each such row.
