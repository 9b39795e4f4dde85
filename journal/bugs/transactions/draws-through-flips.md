# A write that a flip made run again skipped values of a sequence

Found by model testers of the promises and of the core.

**Showed.** Over 80 flips of two tables, lone inserts skipped 101 values, and transactions in one piece 23 to 52. An update that waited for a row through a flip drew once more than in PostgreSQL. One value was skipped in a `restart`.

**Cause.** Each attempt at a write drew anew. A piece with two writers drew ahead of its commit, and tables that move one by one have two writers for a while.
Where a sequence stood was also remembered through a flip of any table but the piece's first. The wrong guess made it pass for shared, so that pieces drew ahead for ten seconds.

**Fix.** An attempt without effect returns the values that it drew before it locked a row, and the next takes them first (`SpareValues`). Both writers of a piece leave their draws to its commit.
A batch that has lost track of a sequence asks once more before it draws ahead. The inserts then skipped none, and the pieces 0, 1, 3 and 16 in four runs. One `restart` under 20,903 pieces skipped none.

**Cost.** Three new fields, which the last release ignores.

**A try that was undone.** Counting a sequence as shared only at the second wrong guess gave 2 to 5 gaps. It costs each shared sequence a second rejected chain, and failed `PieceLocksTest`.

**Later,** a [lease](../../decisions/leased-sequences.md) replaced the draws in commits, and a piece no longer skips values because statements or `nextval` use its sequence.
**Open,** as `shared-serials`, for pieces of two tables that share one. The same holds for what any write draws under a row's lock.

**Test.** `DrawsThroughFlipsTest`; seven of its first eight cases failed before.
