# A write's locking subquery decides its ties before the wait (open)

**Seen.** `DELETE ... WHERE id IN (SELECT ... ORDER BY v FETCH FIRST 1 ROW WITH TIES FOR UPDATE)` waited for the next row, whose holder made it a tie. PostgreSQL deletes both, and here only the first went.

**Cause.** PostgreSQL keeps each row's place in the order, and compares its newest value. The writer runs the limit on the snapshot, and afterwards can only drop rows.

**Tried.** [`PassedRows`](bug-claim-offset.md) locks and waits for the right rows, but a search against PostgreSQL still showed this difference. Running the limit again over the newest rows would sort them anew, which is wrong too.

**Left to try.** A plain read gets this right [row by row](bug-ties-lock-next.md). The subquery could run that way, and feed its keys to the write.

**Test.** The open case of `cases/row-by-row.txt`.
