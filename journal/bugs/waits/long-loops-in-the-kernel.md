# Three ways for a query to work for minutes

Found by retelling the reports of dashboard users.

**Long numbers shared one hash.** `count(DISTINCT body)` of 60,000 `jsonb` documents with consecutive 19-digit ids took over 15 s, against 0.1 s in PostgreSQL.
A number in `jsonb` was hashed as a double, and a numeric by its lowest 64 bits. Bytes were hashed with a factor of 31, under which neighbouring addresses collide too.
The hash could not simply change, since the catalog compares it between commits of two releases. So keys keep the old one as `lastingHash`, where a collision costs only time.
Indexes on `jsonb` and arrays store it too, and at first kept the old one as well. Then 1,000 inserts into 60,000 rows with such a unique key took 3.4 s, against 0.08 s with short ids.
So those indexes got a new fingerprint (22d70422), and that was taken back. A model tester upgraded a table of 1.5 million rows with such a key: the new writer read the whole table before its first insert,
which stalled writes for 9 s and refused four. On a large table it would be hours. The cure is to keep the old index in use until a new one is built, after the cluster's version has risen.
That is what [two forms of one index](../../decisions/two-index-forms.md) now do. `HashesTest` pins both hashes, and `StoredHashesTest` opens the old indexes.

**A join outlived its cancel.** With those keys the client got `57014`, but the engine kept a core. Only scans, calls and probes looked for a cancel, so any loop over rows that were already held was deaf:
filling a hash table, sorting texts or documents, `ALL` over a long array, and every pass of a window. Each now counts its steps with `Effort`.
Giving a join's table its rows a batch at a time was considered. It would not have helped, since one batch of colliding keys is as slow as the table is large.

**Moving aggregates were quadratic.** A deviation over seven days of 100,000 rows took over 20 s, against 0.2 s. Only counts, extremes and sums had a segment tree, and one `NaN` lost even that.
PostgreSQL subtracts the rows that leave a frame, which needs an inverse for each aggregate. Every exact aggregate here could already save and merge its state, so the tree now holds those states.
Totals of floats are still added up again for each frame, as in PostgreSQL, since their last bits depend on the order.

**Test.** `HashesTest` counts collisions, `LongWorkTest` pauses and added rows, and `cases/moving-aggregates.txt` compares answers.
