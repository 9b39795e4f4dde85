# A piece read a state that no version of its table had (B288)

**Found by** a model tester of pieces. A piece counted 0 rows in a table that was never empty, and stored that.

**Cause.** A piece reads its writer's chain, whose commits are still on their way. Its locks on the rows that it only read went back as soon as its own commit was queued.
Another node's commit could then change such a row and reach the log before the chain's earlier links. The piece had seen a later commit, and missed an earlier one.

**Cure.** Every piece keeps its glances until its outcome, also if it fails or rolls back, and then its parents' locks too. That replaces two special rules, for isolated pieces and for missing parents.
Later batches that this node leads may pass those glances, because their commits follow in the same stream. Otherwise one failed payment would hold the fee row for a round trip. Glances of `REPEATABLE READ` and `SERIALIZABLE` pieces keep everyone off, as before.

**Not chosen.** Listing the read keys in the chain's overlay needs no lock, but gives each table that is only read an empty commit, and does not pass on at a flip.

**Test.** `PieceCommitsTest.itSeesNoCommitWithoutThoseBefore`, in one table and across two, with `COMMIT` and `ROLLBACK`. All four failed. `theNextPieceOfItsWriterNeedNotWaitToChangeWhatItRead` shows the exception.

**Cost.** A write outside a piece waits for up to one commit if a piece has just read its row.
