# A failed proxy's large update cost others their locks

Found by a model tester of the fix for B247.

**Showed.** With a proxy paused in a large `UPDATE`, holders of other rows on other proxies got `40001`, in 7 rounds of 10.

**Cause.** The record of revoked locks cannot list a claim's rows, so it counted against every key.

**Fix.** Locks that were granted before a revocation, and never taken, were held beside the revoked ones, and so cannot conflict with them. That needs no list, holds through flips, and also covers
batches of pieces and holders of over 10,000 keys. For locks granted after it, the writer keeps the freed claims for a minute, and tests keys against them (`FreedRows`).

**What remains.** One who locks a row between the revocation and the next commit can still get `40001`, if the table flips or a minute passes before its next statement, if a batch of pieces was revoked, or if its own write is large.

**Cost.** A freed claim's memory is held for that minute.

**Test.** `ClusterSimulationTest.aFailureCostsOnlyTheLocksThatItFreed`. Three new scenarios failed before, and two more must still refuse.
