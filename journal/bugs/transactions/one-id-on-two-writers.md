# A batch's end freed its partner's locks too soon (B286)

**Found by** a model tester of pieces. With no fault, an account with 63 acknowledged increments had 61. It took two new tables that were being given one writer, or a flip of a table that the pieces only read.

**Cause.** A batch of pieces held its locks under one id on both its writers. When either writer's table passed to the other's node, both sets of locks were one transaction there.
The leader's end then freed the partner's rows, before the partner's head had taken in the commits. A waiting `SELECT ... FOR UPDATE` got the old row, and its write-back passed every check, since the tenure went on.

**Cure.** The partner's locks have an owner of their own (`Holder.guestOf`). Only the search for deadlocks, and the list of waits, take the two for one.
A like mistake was found by reading, and has no test: a batch that was being given up for its leader's silence could be opened again by a late turn, under the owner that was ending. It now stays listed until it has ended.

**Not chosen.** Freeing only the holders of the table that was handed over would leave every other way of ending a transaction to make the same mistake.

**Test.** `PieceCommitsTest.aFlipOfATableThatItOnlyReadsFreesNoRowAtItsPartner` holds the leader's word to its partner back. It gave 9 for 10. The form with two new tables has no test of its own.

**Cost.** None in messages or formats. While a node of e0207af34 is still a partner, the bug remains there.
