# A valid shift of keys gives 23505 if several nodes wrote the rows (open)

**Seen.** Insert 3 on engine A, 2 on B and 1 on A again. `SET id = id + 1` then fails, where PostgreSQL meets the rows as they were written, and succeeds. Nothing is changed.

**Cause.** [The order of writing](bug-unique-shift.md) is taken from stamps. Each node draws those from a block of its own, so they rise only within one node's writes.

**Why it is open.** No stored row says more of its age, so no fix is possible for rows that exist. Accepting any order that works would let through the commoner shift that PostgreSQL refuses.
New rows would need each writer to reserve a higher block at every flip, which puts a commit of the catalog before its first write. That was not tried.

**Test.** The open case of `cases/unique-keys.txt`.
