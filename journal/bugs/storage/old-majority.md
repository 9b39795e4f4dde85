# The catalog went on from old disks (B222, and a form of B219)

**Showed.** When most members, or the only one, came back with old disks, the catalog answered without the newer commits. So did a lone member that copied its log from a removed one.
After a forced recovery, a node that had been out of reach went on with the lost commits in its caches.

**Cause.** Only the members were asked how far the log had come. A removed follower was never told.

**Fix.** Read points, outcomes and answers to heartbeats carry a `Sighting`: the leader, its first index and its newest. Each node keeps the newest, and proxies, blob nodes and controllers store it.
Before a recovery election the candidate asks every node, and reads the notes on its own machine. It waits if its log is behind, so nothing is written and the right disks can still go back.
A node that is heard only later takes no reply from that catalog. The leader proves by a commit that it is not merely deposed, and every member then stores the objection and serves nobody.
A forced recovery overrules both, and stops any node that ran through it. A leader sends a follower the entry that removes it.

**Tries.** Positions alone would not do: the new log can grow past the old, and it uses the old terms again. The sightings alone left `removed-member` failing in its test, where no node has yet heard of the last commit.

**Cost.** About 45 bytes in each read point, batch of commits and heartbeat. A start of most members waits up to 2 seconds for a frozen node. If every node's disk is as old as the catalog's, nothing can tell.

**Test.** `ForeignDisksTest`, `OldDisksTest`, `OriginsTest`.

Found by: the review that made the list of known bugs.
