# A write draws for all its rows before its `RETURNING` or `DO UPDATE` does (open)

**How it shows.** `INSERT ... SELECT nextval('s') ... RETURNING nextval('s')` stores 1, 2, 3 and returns 4, 5, 6. PostgreSQL stores 1, 3, 5. The same values are drawn, each once.

Likewise `lead`, `lag` or a moving frame under a `LIMIT` makes its input draw for the whole partition, which leaves a gap.

**Cause.** A write is a series of queries, each over all its rows, with the locks taken in between. Such a window function is computed a partition at a time.

**Not fixed.** The fix for queries, [going row by row](bug-draws-ahead.md), was tried on these and does not reach across a write's queries. The writer would have to lock and change one row at a time.

**Test.** The open cases `draws-by-step` in `cases/rewrites.txt`.
