# A write with a trigger or a function shifted keys in the order of the keys

Found by the replay of the cases with a trigger and with a check.

**Showed.** `SET id = id + 1` got `23505` on rows that were written in falling order. PostgreSQL and a plain table take it.

**Cause.** Only the writer knew to fall back on the order of writing, and it saw one lot at a time.

**Fix.** Once a lot would collide on the primary key, `KeyShifts` reads the remaining changes and sorts them as written. **Still open** for another unique column over 2,000 rows (`shift-in-lots`): the changes do not carry its old value. That gives `23505` and has no effect.

**Cost.** The proxy holds all the changes of such an update, within its memory limit.

**Test.** `cases/other-paths.txt`.
