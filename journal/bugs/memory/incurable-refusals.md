# A `40001` that no retry cured, on an idle cluster

**Showed.** A held cursor or `RETURNING` over 1.5 million rows, a session's 180th cursor, and `UPDATE t SET id = id - 1` on 150,000 rows all got "other work holds the memory".

**Cause.** A charge compared only itself with the limit. And a key that passed to another row looked unchanged, so its lock stayed in memory.

**Fix.** A charge counts with the others of its session or statement, and gets `53200` if they need over fifteen sixteenths of the limit. `StagedRegion` compares row ids, so the shift succeeds.

**Test.** `WorkMemoryTest.workThatIsInItsOwnWayIsNotToldToTryAgain`.

**On an engine node** the owner was one request, so the locks and cursors of a session's earlier requests counted as other work. They now count as its own. One that is still running does not, as it may be an attempt that was given up.
`WorkMemoryTest.whatItsSessionsEarlierRequestsKeepIsNoOtherWork` shows the rule; it was not tried on a full node. `SERIALIZABLE` had [such refusals too](../transactions/needless-serialization-failures.md).

**Independent try.** No node died. But a session that had filled half of the account got `40001` for each large message, since that is refused on a network thread, which knows
no owner. The session's thread now chooses the error (`FramerTest.aSessionThatHasFilledTheBudgetItselfIsNotToldToTryAgain`).

Found by: the review that made the list of known bugs.
