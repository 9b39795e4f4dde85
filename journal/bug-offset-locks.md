# Rows that OFFSET stepped over were not locked (B29)

**Seen.** `LIMIT 1 OFFSET 1 FOR UPDATE` neither locked the first row nor waited for it, and `SKIP LOCKED` counted locked rows.

**Cause.** Only the rows that came out of the limit were locked.

**Fix.** `LockedOffset` widens the limit, and applies the offset to the answer. A volatile count beside an offset would be drawn twice, so it gets `0A000`.

**Test.** The last two cases of `cases/rechecks.txt`.
