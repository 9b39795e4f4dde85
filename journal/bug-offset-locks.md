# Rows that OFFSET stepped over were not locked (B29)

**Seen.** `LIMIT 1 OFFSET 1 FOR UPDATE` neither locked the first row nor waited for it, and `SKIP LOCKED` counted locked rows.

**Cause.** Only the rows that came out of the limit were locked.

**Fix.** `LockedOffset` widens the limit, and applies the offset to the answer. A volatile count beside an offset would be drawn twice, so it gets `0A000`.

**Left.** The locking subquery of an `UPDATE` or `DELETE` still does not lock the rows that it steps over. Its rows are joined to the target before the writer sees them, so they have no order to apply an offset to.

**Test.** The cases with `OFFSET` in `cases/rechecks.txt`.

**An independent try.** Under `WITH TIES`, PostgreSQL also locks the row that it reads to test the tie. Here that one stays free.
