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

**Bugs before release.** `LOCK TABLE` is not a query, so the moment could still be chosen after it, and a table that the transaction had to itself
was read at its newest version. And the history was read from snapshots but never written to them, which a test with a restart did not notice.
It showed when a restored cluster refused a time that, by the code, it should have answered wrongly: the backup's last tick would stand for all the time until
the restore. So a restore now drops the ticks.

**Cost.** Timed alone on the thread's processor clock, over an hour's ticks in four rounds, keeping times takes 31 to 83 ns and 111 bytes of allocation for a commit
that has its millisecond to itself. At 25 commits a millisecond it takes 3 to 4 ns each. Finding a time's position takes 0.6 to 3.5 ms, outside the state's lock.
