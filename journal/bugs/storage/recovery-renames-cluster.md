# Blob nodes refused their own cluster after a forced recovery

**Showed.** Catalog disks from before the upgrade were put back and the loss accepted. Every blob node then stopped, and advised moving its directory aside.

**Cause.** Those disks drew the cluster's name a second time.

**Fix.** After a forced recovery, only the half of the name that is not drawn must agree. The advice names the note, and not the directory.

**Cost.** None.

**Test.** `SightingTest`.

Found by: a model tester of the fixes to storage.
