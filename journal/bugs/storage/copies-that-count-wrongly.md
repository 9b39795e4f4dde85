# Useless copies counted, and `check` passed (B222)

**Showed.** A copy with a damaged inode was never replaced, and `check` said that all was sound. It said the same with every copy of a just dropped table's file lost.

**Cause.** Only errors of reading counted as damage, not those of opening. A node whose scrub failed was left out of the sum. `TableCheck` went through present tables only. And a copy that a read set aside between a round's inventory and its scrub still counted.

**Fix.** A file that can be neither opened nor looked at is damaged. An unfinished scrub fails `check`. Former logs are checked too. A round lists the names again after its scrub, before any copy is given up.

**Cost.** One more listing for each group that moves. `check` lists the whole store.

**Test.** `UncountedCopiesTest`, `FormerTablesCheckTest`.

Found by: a model tester of the operator's tools, and for the last part the review that made the list of known bugs.
