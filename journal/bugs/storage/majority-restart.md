# After most members restart, the catalog waits for all

Found by the review that made the list of known bugs.

A member that had died earlier is [taken out of the voters](../../decisions/dead-members.md), and is not waited for while fewer than a majority restart. What remains is a majority that restarts while any member stays away.

**Open: no safe fix exists while a member may come back with an old disk.** Take the members A, B and C, and two runs.

1. All three stop. A and B start with their own disks, and C stays away.
2. B is cut off, and a copy of A's disk is taken. A and C commit a write, and a proxy acknowledges it. All three stop, and so does each node that heard of the write, before its next note.
   A starts with the copy and B with its own disk. C stays away.

A, B and every node in reach have the same bytes in both runs, so they act alike. In the second run only one disk has failed, which the promises cover, and serving would lose an acknowledged write. So they must wait in the first too.

| Idea | Why it fails |
| --- | --- |
| Trust a disk with a mark of a clean stop | The copy can be from an earlier clean stop. |
| The same, with a mark that names its run, and members that log each run that they work with | In the second run B never meets A's later run (`marks.pml`, `CLEAN_STOP`). |
| Keep a mark of the last sync in the machine's memory, which outlives the process | It is safe while each member stays on one machine. Once a machine has been replaced, the old one can return with a disk and a mark that agree. Two of those among five lose a write, even if members log each other's runs (`marks.pml`, `OLD_MACHINE`). It would not help after a power cut or a reboot either. |
| Let four of five recover | Two old disks beside the absent member lose a write (`absence.pml`, `ALL_BUT_ONE`). |
| Trust the other nodes' sightings | Those that saw the write can be out of reach. |
| Commit on every member | One dead member would then stop all writes. |
| Sync each commit on other nodes too | They would be members of a larger group, with the same two runs. |

No promise covers the loss of a majority. Five members bear two restarts, and `catalog recover NAME --accept-loss` ends the wait.

**Test.** `RejoinTest.aRestartedMajorityServesWithoutTheThirdMember` is the first run, expected to fail.
