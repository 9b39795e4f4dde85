# Two holders of one lock can both get answers

**Showed.** After a failure has freed a lock, its old holder may get answers beside the new one. An idle session is not told.

**It is not changed,** since it breaks none of the promises about locks:

| Promise | What keeps it | Shown by |
| --- | --- | --- |
| At most one of the two commits | They have different tenures, and the catalog rejects the later commit. Taking an advisory lock commits even without a write. | `locks.pml`, `lineage.pml`, `LostLocksTest` |
| Neither sees the other's work | Each answer has a read point, which shows a commit under another tenure. | The same |
| A holder whose proxy was silent is told at its next statement | Its lease is half the silence that frees a lock. | `OneSnapshotTest.aHolderWhoseProxyWasSilentIsToldOfItsRival` |

So both get answers only while neither has committed, and those are from committed snapshots.

**What a user can still meet.** A session that idles with an advisory lock, and acts on the outside world meanwhile, may not be its only holder. No message can prevent that, since the failure that frees the lock can hold the message up too.
PostgreSQL's clients run the same risk when they are cut off from it, though by default only after a far longer silence. Ending idle sessions from a timer would shorten the time, and was not tried.

Found by: the review that made the list of known bugs.
