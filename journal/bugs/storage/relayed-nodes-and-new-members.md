# Nodes behind a relay knew only their first members (B227)

**Showed.** After all members had been replaced, the relay's death stopped all service.

**Cause.** In its search for another way, a node asked only the members of its last direct read point, and it had never taken one.

**Fix.** Such a node also asks the members that the fleet names.

**Cost.** It may ask former members first, for about half a second each.

**Test.** `RelayedNodesTest`.

Found by: a model tester of the catalog and storage.
