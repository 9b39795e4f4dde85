# Holds on names and sequences are not confirmed before each answer

Found by a model tester of the core. Open, as `unconfirmed-holds`.

**Showed.** Two transactions that each create a table of one name, and drop it again, exclude each other. After a proxy's pause both committed. A transaction that had altered a sequence was shown a row that a rival inserted after such a pause, and its own insert got `23505`. It could not commit.

**Cause.** `DefinitionLocks` takes its locks loosely, and a name that is gone by the commit leaves the catalog nothing to check. A sequence's hold is checked only at its next use and at the commit.

**Considered, not tried.** Taking these locks as a table's are taken would confirm them. Every schema change would then commit through the writer of the advisory table, which is too wide a change to make without a round of testing.

**Tests.** `LostLocksTest.ofTwoHoldersOfANameThatBothDropItOneCommits` and `SilentProxyTest.itsHolderOfASequenceIsNotShownARivalsRow` are expected to fail.
