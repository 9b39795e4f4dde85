# Blob disks, and catalog disks of earlier releases, named no cluster (B217)

**Showed.** By reading: a blob node served another cluster's disk, whose files clean-up would then delete. In an upgraded cluster, any catalog disk without an origin passed for its own.
In a new cluster, a disk that fd38b102 had refilled was refused at the next upgrade.

**Cause.** Only catalog disks had an origin, and an upgraded cluster's followed from its secret alone.

**Fix.** A blob node's note of what it has seen has the origin. An upgraded cluster draws the rest of its origin once all members can store it.
From then on a log without the draw is set aside and refilled if there is a leader, and otherwise stops its member.

**Cost.** A member's own disk from before the upgrade is refilled whole. For a blob disk without a note, see [the later fix](foreign-blob-disk.md).

**Test.** `OriginsTest`.

Found by: the review of the first fix for B217.
