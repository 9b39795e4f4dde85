# A waiting write followed its row into another partition

**Seen.** The write changed the moved row, or silently did nothing if it named the old partition. PostgreSQL gives `40001`.

**Cause.** A move is a plain update of one stored table, and the writer did not know the bounds.

**Fix.** The proxy sends `PartitionBounds` with each write but an insert. A re-check gives `40001` if the row's old and new values lie in different partitions.

**Left.** A row that has moved and come back, or moved and been deleted, gives no error. That loses no write and misplaces no row: the statement changes the row where it first saw it, or finds it gone.
PostgreSQL's `40001` only asks for a retry, which does the same.

**Test.** `cases/moved-partitions.txt`.

**An independent try.** A default partition, `DELETE` and `FOR SHARE` held.

Found by: the review that made the list of known bugs.
