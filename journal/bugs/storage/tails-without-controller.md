# With no controller, all writes stopped (B226)

**Showed.** Once 150 tables had 1.3 MB of tail each, every write got `40001`.

**Cause.** A writer flushes only a long tail, and only the controller looked at the sum.

**Fix.** While the fleet has no controller, its first engine node does that chore. At twice the limit the first two do it in any case, since a controller may be in the fleet and unable to flush.

**Cost.** One small request a second in that state.

**Test.** `SpareFlusherTest`.

Found by: a model tester of the catalog and storage.
