# A controller that thaws fails its successor's cutover

Found by a model tester of the fixes to the cluster.

**Open.** Nothing has been tried, and it has no test.

**Shows.** The second cutover loses its connection to the source. Nothing is lost, and the source stays writable.

**Cause,** by reading. The old cutover still owns the freeze, and ends all sessions as it lifts it.
