# Three limits of storage that stay

| Name | Why no fix was made |
| --- | --- |
| `majority-restart` | Two restarted members cannot tell their own disks from old ones, and the third may alone hold a commit. The nodes' sightings do not prove otherwise, since the node that saw it may have died. Serving would risk a loss. |
| `past-forgotten` | The bound keeps a member's memory finite. [Temporary tables now go first](past-crowded-by-temporary.md). For lasting ones, a fix would keep old definitions and tails in the blob store. That was not built. |
| `single-copy` | S3 keeps its own copies, and sharing files is what `backup --since` is for. Reads, `check`, `restore` and the next incremental backup all find the damage. |

**Test.** The first two are expected failures in `RejoinTest` and `PastTest`.

Found by: the review that made the list of known bugs.
