# A worker that claimed the first free row lost until it got 40001

Found by: the review that made the list of known bugs.

**Showed.** One of several workers with `ORDER BY ... LIMIT n FOR UPDATE` never caught up. One that had waited behind an update of 19,000 rows had not ended after 30 s.

**Cause.** When its rows drop out, the writer runs the query again without them, which moves it one `LIMIT` for each whole query. The other workers start from new snapshots at the same pace. PostgreSQL only steps to the next row of its sort.

**Fix.** After 16 such rounds, or once they may have scanned 10,000 rows, the writer tests all rows that others have committed since the snapshot, in bulk (`DroppedRows`).
And a statement that has lost picks its next rows before later runs of the same plan do (`RightOfWay`).

**Cost.** Rows that are passed in bulk are neither waited for nor left locked, as PostgreSQL leaves them. A locking query can wait up to a second while another of its plan computes.

**Test.** The last two cases of `cases/claims.txt`. The first failed before; the second guards against passing a row that is still wanted.
