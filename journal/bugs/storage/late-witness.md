# Old catalog disks passed unnoticed after further elections

**Showed.** While all other nodes were paused, the catalog came back with old disks, took more commits and changed its leader. The nodes then accepted it, and answered from their caches.
A copied cluster took the original's mark in S3 for its own in the same way. And one member that got its right disk back was taken for up to date, and applied the other history on top of its own.

**Cause.** A history was known only by terms and indexes, and members with old disks use both again.

**Fix.** A leader's first entry names its random incarnation. Each member knows who led each term and from which index (`Reigns`), and snapshots carry that.
A node takes nothing from a new leader until that has accounted for its last sighting, so it also keeps the evidence. The hearing before a recovery and the marks in S3 use the same test.
A follower stops if its log and the leader's name different leaders for one term.

| Try | Outcome |
| --- | --- |
| Remember where each term began, in memory | Failed. It did not reach behind a snapshot, nor tell a fork that used the seen term again. |
| A new kind of entry and chunk | Rejected. It would protect nothing until `upgrade finalize`. |
| `Rejoin` as the first entry, and a second `Header` as the chunk | Chosen. fd38b102 skips both. |

**Cost.** One more round trip for each node at each change of leader, and ten bytes in each append. Terms that fd38b102 led, those behind a snapshot that it wrote,
and those over 10,000 elections ago are judged by their indexes alone.

**Test.** `OldDisksTest`, `CopiedClusterTest`.

Found by: a model tester of the fixes to storage.
