# `40001`, or another order, where PostgreSQL makes one side wait (B34)

**Shows.** `ACCESS EXCLUSIVE` passes a transaction that has only read the table, which is then refused. The later of two changes to a schema, role or type is
refused. A waiter can lose its place at a flip. A statement that is bound to fail may wait first where PostgreSQL does not, or the reverse.

**Fixed.** A write now locks what it reads and the views that it uses, so the other side waits. Two changes to one view wait for each other. A write that
waits for a row keeps its table through a flip. Five of the eight interleavings that differed were of kinds that now have passing cases; their seeds name other scripts since the themes grew.

**Open.** Plain reads take no lock. `RelationLocks.takeFor` would serve them as it does writes. It was not switched on: every read in a transaction
would then need its table's writer and lose the result cache, and the tests of earlier readers and the referee assume that nothing waits for one. A flip
hands over holders, and not queues, whose members would need places kept for them until they ask again. Neither was tried.

**Test.** The open cases of `cases/relation-locks.txt`, and `OneSnapshotTest.aWaiterKeepsItsPlaceThroughAFlip`.
