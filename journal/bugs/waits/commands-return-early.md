# restart and node start returned 0 with a node that did not serve

Found by model testers of the core and of the operator's tools.

**Cause.** The last look of `restart` left out the nodes that it had found down. `node start` waited 30 seconds, which a rehearsal can outlast, and then blamed the catalog.

**Fix.** The last look covers every node. While the catalog has a leader, `node start` waits as long as `up` does, and then fails.

**Test.** `UnevenRestartsTest`.
