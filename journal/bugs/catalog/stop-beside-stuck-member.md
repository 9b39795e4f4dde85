# `node stop` passed a member whose start would not bring the cluster back

**Showed.** One member's disk was full. `node stop` stopped a second, and after its start nothing committed until that disk had space.

**Cause.** The check counted a stuck member as able to commit. It also left suspect members out when it counted those that have restarted.

**Fix.** `CatalogStatus` counts both as the elections do. A change of members no longer counts a stuck one as healthy.

**Cost.** While most disks take over a second to sync, a member's stop needs `--force`.

**Test.** `CatalogStatusTest`.

Found by: a model tester of the catalog's members.
