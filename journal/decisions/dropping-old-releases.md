# What went with the nodes of fd38b102

A rolling upgrade now starts from a4f7e0ac. A review listed about 1,000 lines that seemed to serve only older releases. Each was asked one question: does a running node need it, or stored data?

| Candidate | Verdict |
| --- | --- |
| `Division.FIRST`, the binder's first rules, and the survey of the engines that chose them | Deleted. The cluster's version now says which division all engines know. |
| Waiting for version 5 or 6 before triggers, `SERIALIZABLE`, notifications, broken `NOT VALID` checks and a piece's conditions | Deleted. This build knows versions 6 and 7. |
| Asking every proxy whether it locks partitions; a fallback for a proxy that cannot check bans | Deleted |
| Serving `engine.division` and `proxy.locksPartitions`; sending `laterRules` | Kept for one release. A node of a4f7e0ac takes their absence for a node of fd38b102. |
| `WriteAdding`, `Addition` and `RowTotals` | Kept. Nothing sends them, but bb3bc28b and c0b366e6 did, and a stopped member's log may hold some. The catalog computes their values as it applies them, so without the totals a replay would lose additions. |
| `ddl/upgrade` | Kept, all of it. It converts definitions that were stored as text. |
| The catalog's branches on version 5 | Kept. An old log is replayed under the version that was in force. |

**A cluster below version 6.** A stopped one, or a restored backup, rises to 6 as it starts, as it already did for skipped releases. A running cluster of a4f7e0ac that was never finalized
could be raised too, since all its nodes know 6. That would end its way back to fd38b102 without being asked, so `restart` refuses before it replaces a node, and says what to run.

**A wrong guess.** That no proxy of a4f7e0ac would ever ask for the first rules. It does if an engine leaves between the two calls of its survey, until that engine is out of the fleet.
A new engine refuses such a statement, and does not guess at its meaning.
