# A write with a trigger or a function shifted keys in the order of the keys

Found by the replay of the cases with a trigger and with a check.

**Showed.** `SET id = id + 1` got `23505` on rows that were written in falling order. PostgreSQL and a plain table take it.

**Cause.** Only the writer knew to fall back on the order of writing, and it saw one lot at a time.

**Fix.** Such a write cannot start over, so it first reads the old and new values of its unique keys (`KeyShift`). If they collide, an engine sorts the rows as they were written. If a stored function or a volatile call decides a key or a row, they are always sorted so, unless the condition is on the primary key.

**Failed try.** Sorting the rest once one lot collided on the primary key missed other keys, and a key that lay in another lot. Reading the keys through a stable function called it twice, as a model tester found.

**Cost.** One more read for such an update if it computes a unique column from other columns.

**Test.** `cases/other-paths.txt`.
