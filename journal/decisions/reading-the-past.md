# Reading the past

**Problem.** Old versions were kept for an hour, yet a bad `DELETE` could be undone only from a backup. Engines could already read at an old position.
Missing were the position of a time, the definitions of that position, and the log of a dropped table.

| Option | Why not, or why |
| --- | --- |
| Search each table's commits for the time | Leaders' clocks differ, so two tables could disagree on one commit. Definitions have no times. |
| The controller writes a time and the changed definitions each second | A gap whenever it is down, and it misses a definition that is replaced within the second |
| The catalog's state keeps an undo list | Chosen. It is exact, replicated, and in every snapshot. No outcome reads it, so its bounds may change between releases. |

One tick a second would meet the promise, but a script that inserts, asks the time and deletes would then miss its own insert. So the newest 65,536 ticks
are exact. A time stands for the moment before its millisecond, which makes a commit's own `committed_at` the right value for undoing it.

**A wrong guess.** I thought that old definitions over the retained versions were enough. But a flush or compaction writes a version again under the newest
definition, without a dropped column, and clean-up takes the replaced files at its next sweep. That column would have read as nulls. So the catalog also
keeps a table's checkpoint and tail from just before each redefinition, reads of the past start from those, and clean-up spares their files.

**One moment for each transaction.** Letting the setting change between statements would have allowed an undo in one transaction. But `set_config` or a function's
`SET` clause could then switch in the middle of a write, and have its foreign keys checked against the past.
