# After a forced recovery, a node that had been out of reach answered with given-up rows

Found by a model tester of deployments.

**Showed.** A zone came back over a slow link. Sessions that had read a later write then read the rows that were given up.

**Cause.** The leader took the node into the fleet at its first heartbeat, and the node stopped only on reading the reply. Its cache had other rows under the same version numbers.

**Fix.** A heartbeat says how far the node's caches go, and the leader keeps out a node of another history. It also no longer starts from a fleet that was known before the recovery.

**Cost.** About 40 bytes in each heartbeat. A node of the last release does not say, and is still let in.

**Test.** `FleetTrackerTest`. The run that showed it then gave 8,070 right answers and no other.
