# Two transactions both committed the same rename

Found by a model tester of the core, who paused a proxy.

**Showed.** Two runs of `BEGIN; ALTER TYPE e RENAME VALUE 'dollars' TO 'cents'; UPDATE prices SET n = n * 100; COMMIT` both committed if the first had lost its lock, and prices rose 10,000 times. So did renames of schemas, types and functions.

**Cause.** A definition's lock is never confirmed, since the catalog refuses the later of two changes to an entry. But `Rebase` carried a change over a rival's if the two were equal.

**Fix.** Two changes to one part of an entry always conflict. Equal grants or comments, which could both have committed, now get `40001` too after a lost lock.

**Test.** `LostLocksTest.aMigrationThatAnotherHasRunAfterACrashCannotCommit`, whose four forms failed before.
