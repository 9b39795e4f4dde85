# Changes to a table waited for locks that PostgreSQL lets them pass

**Showed.** `GRANT`, `COMMENT`, `CREATE INDEX` and a new foreign key waited for every lock on their table but a reader's, and held all those off. A client could wait, or deadlock, where it would not on PostgreSQL.

**Cause.** Each replaces the table's entry. Any new entry was a new schema version, and the catalog refuses rows and locks that were staged under an older one.

**Fix.** Each statement takes PostgreSQL's mode, and three things make that safe.

- A commit that has not kept writers off says `SameRows`, and the table keeps its schema version. `Editor` takes a stronger lock by itself if a change touches what rows depend on.
- `ROW SHARE` and `SHARE`, with their row locks, pass on to a new definition under the same tenure. A holder takes up that definition only if no commit under another tenure came between.
- The later of two changes to one entry is merged with the first, also if the catalog has refused it once. Rights, names and drops wait for one another on a lock of their own.

**Cost.** The catalog's log has one more alternative. Dropping or renaming a table, or adding a column, takes one more lock. A writer that follows a new definition takes one more read point.
`REVOKE` no longer waits for open writes.

**Test.** `cases/lock-modes.txt`. Of its first 17 cases, 16 failed before the fix.

**Bugs in the fix,** which the tester of the fixes found.

- A grant that committed while a change waited made that run again, from the end of the queue: a later `INSERT` got ahead of a `TRUNCATE`. A run that is repeated now keeps its locks (`Attempts`).
- A new index cost a row's waiters their order, and a locking read its snapshot. Both now pass on to the new definition.
- A comment on a partitioned table was refused beside a grant on a partition. It no longer saves the partitions again.

**The search.** 330 random pairs of 37 statements, each in an open transaction, were compared with PostgreSQL in their waits and in what they left. 19 differed. In 16 a key was renamed, which locked like a new
foreign key and could refuse a new view. Names of keys now make no new schema version. The other three wait in PostgreSQL, and not here, for a change that rewrites the table.

**Also fixed.** `ALTER CONSTRAINT` kept the parent's writers off, to make their plans stale. No plan has a key's timing in it, so it now leaves the parent alone.
A new name for a schema or a sequence kept writers off each table whose defaults mention it. A writer does not go by those, so that commit now says `SameRows`
(`cases/renames-beside-writers.txt`). It still waits for other changes to those tables, and for their writers if a column's type, a check or an index has the name.

**Open.** These still lock more than PostgreSQL does. No answer is wrong.

| What | Why |
| --- | --- |
| A partition is locked with its table | See below |
| A new name for a unique index, a schema or a type waits for other changes to the tables that mention it | The name is in the table's entry |
| A change to a type, or to its schema's name, keeps writers off the tables that use it | A table's definition has its types in full, and its writer checks rows by that |
| A write after the transaction's own `CREATE UNIQUE INDEX` waits for all row locks | The writer knows only committed keys, so the transaction must have the table alone |
| A long write locks a row that has replaced one of its own | Its files already cover that key. Only writing the new row again on top undoes that, and a written row must be locked. |

**Failed tries.** Each was built, and compared with PostgreSQL on both engines. Each traded a wait for an error or a wrong answer.

| Try | What happened |
| --- | --- |
| A partition gets a lock of its own, as a view has, and `TRUNCATE` takes that and only `EXCLUSIVE` on the table | A reader of another partition was passed, as it should be, but under `REPEATABLE READ` it then got `40001`. A reader of the parent was passed too, and saw rows vanish. Writers of other partitions still waited. |
| A new label commits with `SameRows`, as a new default does | An update that was waiting for a row met the label in it, which its plan lacked, and got `22P03`. So did a later write in place of its `23502`, from the writer's old definition. |
| A type's new name commits with `SameRows` | The tester of the fixes found that an open writer under `REPEATABLE READ` then got `40001`, as its snapshot compares types by name too. It was undone, and `SnapshotsTest` has the case. |
| A write after the transaction's own unique index takes only its usual locks | It stored a duplicate, since the writer checks only committed keys. |
| A unique index is renamed with no lock on its table | An open `ADD COLUMN` got `40001` at its commit, as the two definitions could not be merged. |

A partitioned table is stored as one, with one writer and one fence. Emptying or dropping a partition is a new definition, which ends the staged rows of all partitions, so no writer can go on beside it.
A statement that names the parent would have to lock just the partitions that it can reach, and the planner does not prune. For the unique index, the writer's keys, claims and hand-overs would all need the transaction's own definition.

**Readers of other partitions are now spared,** though [only under `READ COMMITTED`](spared-reader-refused.md). Besides the table, a reader locks the partitions that it names, or else one lock that stands for all (`PartitionLocks`). A statement that is its whole transaction, and only makes,
attaches, detaches, empties or drops partitions, takes those locks and then `EXCLUSIVE` on the table. A snapshot does not mind such a change to another partition. Test: `cases/partition-locks.txt`, three of whose five cases failed before.

It costs a reader one more lock in its proxy, and its commit three more conditions. The change takes a round trip and a record for each of its partitions. It first asks every proxy, and locks the whole table if one is silent or of the last release.

Two wider designs were worked out, and not built, as each makes a deadlock that PostgreSQL lacks. If such readers left the table unlocked, every other schema change would need the table and all partitions, and either order meets a
reader who goes on to write, or a writer who goes on to truncate. Inside a transaction, a later statement could wait for a reader that the first had spared, and who by then waits to write.

Found by: the checker of the promises.
