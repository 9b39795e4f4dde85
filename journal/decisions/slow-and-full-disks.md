# Slow and full catalog disks

With syncs of one second nothing was served, not even reads, although a read point needs no disk. A shared disk that filled stopped two members, and the cluster with them.

## Slow syncs

There were three causes. `SlowDisksTest` failed 12 of its 15 cases before, and none after.

| Cause | Change |
| --- | --- |
| A follower's answers, also to heartbeats, waited for its sync. The leader took it for silent, and stepped down. | Once an answer has waited for a tick, the follower also sends a *sign of life*. |
| A term or vote was synced on the member's thread, twice in a row, while the candidate's time ran out. | Both go into one sync beside the thread, and `Vote` and `Voted` wait for it. A member whose vote is on its way to the disk ignores pre-votes and does not stand. A candidate's clock stops while it needs such a member. |
| The library synced a new leader's first entry on that thread, and a lone member's every entry. | That task is dropped. `Replication` already has the log synced, and alone says what is committed. |

A longer silence or longer waits for candidates were rejected. Any fixed limit is too short for some disk, and delays every ordinary failover.

On real processes, on three shared cores, with one reader and four payers for 20 s. Each is one run.

| A sync takes | Reads | Payments |
| --- | --- | --- |
| 1 s, in a4f7e0ac | None | None |
| 1 s | 342 | 32 |
| 3 s | 348 | None: `08007`, since a commit waits for up to two syncs and so does asking for its outcome |

### Why it is safe

The Spin models make a vote, and a copy of the log, one step with its sync. That still holds for all that another node can act on, so they are unchanged.

- **A sign of life** is an `Appended` of index 0 and flow 0. Every release's leader resets its count of silence, and drops the rest as older than its search. Silence only decides when a leader steps down, and whom it takes out of the voters, where any choice is safe. It never confirms a read or a commit, and no lease rests on it. So it does not matter that its term may be unsynced, or its sender suspect.
- **An unsynced vote** is known to no other member. If a crash loses it, it was never cast. A candidate asks only once its own vote is synced, so no term has a leader who could forget it. A lone member leads at once, but serves only after its first entry, which follows the vote in the same log.
- **An answer to an append** waits for all that the log holds, which includes its term.
- **A read confirmation** says that the member is trusted and knows no later term. The term in memory is never lower than the one on disk, or than any in which the member has voted or answered. So an unsynced term can only refuse a read. After a crash the member is suspect, and confirms nothing.
- **A standing** shows the unsynced term. It guides timing and proves nothing.

The simulation draws syncs of up to 3 s on some or all members, beside its other faults. A sync on the member's thread there holds up the whole process.

### A leader that hears a majority and cannot commit

Of five members, one's disk hangs and two are cut off from the leader alone. With signs of life the leader stayed, and commits waited for good, although the other three could go on.
The leader cannot tell this from two dead members, where stepping down would only end the reads. A follower can, so after a second of it `StrandedLeader` has it move to the next term. Any member may do that at any time.

## Full disks

| Option | Verdict |
| --- | --- |
| A flag in the state, under which commits are rejected | Rejected. Each rejected commit would still put its rows in the log. |
| The leader refuses a commit without logging it | Rejected. It may be a second try of one that has applied, and a first try may still be on its way. |
| The leader logs `RefuseRows`, with the id and no rows | Chosen. It is an ordinary rejection, and needs no new state. |
| A file of ballast, deleted when space runs out | Rejected. Whatever filled the disk takes that space too. |
| A write that fails on a full disk waits, and is made again | Chosen. The member then has a disk that hangs. A failed sync still stops it, since its pages may be lost. |

In a drill, ten nodes shared 900 MB under payments. With 100 MB free, every write of rows got `53100`, while deletes, `TRUNCATE`, `DROP`, a flip and logins worked.
With nothing free for 25 s, all 457 reads were answered, and no node ended. A payment went through 0.3 s after space was freed, and the audit was clean.

The reserve allows for the tails of the next snapshot, but not for its definitions. A snapshot that does not fit takes the rest of the space and waits, and deletes then wait too.
