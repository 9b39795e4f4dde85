# A row that changes partition needed no `EXECUTE` on an index's function (B308)

Found by a model tester of the fixes.

**Showed.** Such an update succeeded where PostgreSQL gives `42501`.

**Cause.** `IndexRights` asked for nothing if no indexed column changed, though a move is an insert.

**Fix.** A row that moves counts as new, since 8e56cbbc3. This entry went on calling the bug open, and so it was listed again.

**Cost.** None.

**Test.** `cases/index-rights.txt`.
