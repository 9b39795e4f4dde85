# Limits of storage that stay

| Name | Why no fix was made |
| --- | --- |
| `majority-restart` | [No safe fix exists](majority-restart.md). |
| `past-forgotten` | The bound keeps a member's memory finite. [Temporary tables now go first](past-crowded-by-temporary.md). A bound that grew with the members' heaps was tried and undone: each session in the past keeps its own copy of the former definitions, and a model tester ended both proxies with six of them. For lasting ones, a fix would keep old definitions and tails in the blob store. That was not built. |
| `single-copy` | [It stays a limit](last-copy.md). S3 keeps its own copies, and sharing files is what `backup --since` is for. Reads, `check`, `restore` and the next incremental backup all find the damage: `--since` reads every file of the earlier backup before it links one, so it never succeeds over a damaged file. |
| `sequence-values` | A backup cannot know what was drawn after it, and any jump could be too short. PostgreSQL's restores repeat values too. No restored row's value is repeated, which is what the runbook promises. |

**Test.** The first two are expected failures in `RejoinTest` and `PastTest`.

Found by: the review that made the list of known bugs.
