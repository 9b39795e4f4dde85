# `40001`, or another order, where PostgreSQL makes one side wait (B34)

**Showed.** In five ways, each with a file of its own: [readers](bug-readers-take-no-lock.md), [definitions](bug-unlocked-definitions.md), [renames](bug-rename-races.md),
[queues at a flip](bug-flip-reorders-waiters.md), and [errors that come before or after a wait](bug-error-or-wait.md).

**Also fixed.** A write locks what it reads and the views that it uses, so the other side waits. Two changes to one view wait for each other. A write that waits for a row keeps its table through a flip.

**Open: `stronger-locks`.** A grant, a comment, an index and a foreign key are part of the table's definition, and the catalog refuses rows and locks that were staged under an older one. So they wait for every
lock but `ACCESS SHARE`. Only that one could be passed on to the new definition, as it has no rows. A partition is a view of its table, and has no lock of its own. No answer is wrong, but a client may wait,
or deadlock, where it would not on PostgreSQL. Keeping rights and comments out of the definition would change the stored format, and was not tried.

**Open: `weaker-locks`.** A read by itself takes no lock, since it would then need five round trips for two. It answers as of the last commit, as it would have just before the locker came. `ANALYZE`, which
changes nothing here, and a read of a sequence as a table take none either.

**Test.** The open cases of `cases/relation-locks.txt`.
