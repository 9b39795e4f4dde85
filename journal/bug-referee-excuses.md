# The referee's excuses hid bugs (B4)

**Showed.** 100,000 generated interleavings passed while readers were overwritten, inserts did not wait, and a write by key met the row that replaced its own.

**Cause.** The referee ended a play whenever a reader's lock mattered, excused a duplicate that did not wait, and any answer after a new definition. A write by key
was not listed as waiting until it had a snapshot.

**Fix.** The duplicate's excuse is gone, and waits are listed at once. Only a cursor, `LIKE` or a view's query may pass a table lock. A new definition
excuses only a read that PostgreSQL shows as empty, and a crash only excuses a newer snapshot in a script that may lock beyond its rows. After any
`ACCESS EXCLUSIVE` the refusal is demanded. The themes have views, and a statement that reuses a key which it has freed. They found one bug in the new view locks.

**New permission.** The fix for readers refuses where PostgreSQL would have made the locker wait, so the referee allows that `40001`. It does so after a commit
under `ACCESS EXCLUSIVE` on a table that the transaction had read, and, while PostgreSQL's `pg_locks` shows another holding that lock, at a commit that writes
or a write that reads the table (`readIsTaken`). Both must go when plain reads take their lock.

**Left.** Two holders are still excused in the second after a crash, and two different errors of a statement that takes several locks. The themes have no
session that acts while another computes; `OneSnapshotTest` does that by hand. Calm simulated runs still avoid clean-up and joining engines.
