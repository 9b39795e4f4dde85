# One proxy's death cost the other proxies' clients their locks

**Showed.** Five of five holders of advisory locks on a sound proxy got `57P01`. Holders of row locks in a table where the dead proxy's clients had one got `40001`.

**Cause.** Taking one holder's locks away ends the table's tenure. Any later commit with a lock beyond its rows then counted as every holder's rival.

**Fix.** Such tenures now have consecutive numbers, and form a lineage. The writer lists what it took at each step, and passes the list on at a flip. A holder goes on if it is not on the list,
no other lineage has committed, and no earlier holder of its locks can have committed late. The catalog's check of a commit is as it was.

| Rejected | Why |
| --- | --- |
| Trust a holder that the writer never revoked | A stand-in may have granted the same lock. |
| Have the writer watch the history for stand-ins | It names only the last tenure. A bystander's commit under the old one looks like a stand-in's. |
| Add the lineage to the catalog's snapshots | It would need a new cluster version. Kept in memory, its loss costs only what every such failure cost before. |

**What remains.** The old rule holds for whoever takes a freed lock while commits under the old tenure still arrive, since the catalog does not say whose they were. A large write or a batch of pieces counts as having held every key for that moment.
It holds for all when the writer itself fails, after 8,191 revocations or 65,536 revoked locks and parts in one lineage, when a revocation falls within a takeover, and beside nodes of the last release.

**Cost.** A read point and a hand-over each have a new field, which is empty without a failure. A tenure takes about four more bytes.

**Test.** `ClusterSimulationTest.aFailureCostsOnlyTheLocksThatItFreed`: four of its six scenarios failed before, and the other two must still refuse. `UnevenRestartsTest.aProxysDeathCostsOnlyItsOwnClientsLocks`, and `lineage.pml`.

Found by: a model tester of moving sessions.
