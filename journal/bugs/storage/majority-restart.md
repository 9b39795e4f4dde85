# After most members restart, the catalog waits for all

Found by the review that made the list of known bugs.

**Open: no safe fix exists while a member may come back with an old disk.** Take the members A, B and C, and two runs.

1. All three stop. A and B start with their own disks, and C stays away.
2. B is cut off, and a copy of A's disk is taken. A and C commit a write, and a proxy acknowledges it. All three stop, and so does each node that heard of the write, before its next note.
   A starts with the copy and B with its own disk. C stays away.

A, B and every node in reach have the same bytes in both runs, so they act alike. In the second run only one disk has failed, which the promises cover, and serving would lose an acknowledged write. So they must wait in the first too.

| Idea | Why it fails |
| --- | --- |
| Trust a disk with a mark of a clean stop | The copy can be from an earlier clean stop. |
| Trust the other nodes' sightings | Those that saw the write can be out of reach. |
| Commit on every member | One dead member would then stop all writes. |
| Sync each commit on other nodes too | They would be members of a larger group, with the same two runs. |

No promise covers the loss of a majority. Five members bear two restarts, and `catalog recover NAME --accept-loss` ends the wait.

**Test.** `RejoinTest.aRestartedMajorityServesWithoutTheThirdMember` is the first run, expected to fail.
