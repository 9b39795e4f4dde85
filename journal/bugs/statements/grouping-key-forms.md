# Under grouping sets, an expression matched a key that it did not name

Found by a model tester of clients.

**Showed.** With `GROUPING SETS (state, state = 'paid')`, `CASE state WHEN 'paid'` took the wrong branch. So did `NULLIF`, `id + 3000000000` beside the key `id::bigint`, and `a IS NOT NULL` beside `a IS NULL`.

**Cause.** A part that equals a key is NULL in the sets without that key. The binder compared its own expansions, and PostgreSQL compares the trees that its planner has simplified.

**Fix.** The binder marks the nodes that PostgreSQL lacks. `KeyForms` pushes negations down, flattens junctions, adds the casts of inlined functions and folds arithmetic, and `Groups` matches those forms.
Of about 3,000 pairs of a key and an expression over one column, 94 differed before and 2 do now, on either engine.

`round(n)` still missed the key `round(n, 0)`, `interval + date` missed `date + interval`, and `b = true` missed `b`. A model tester then found keys that PostgreSQL folds away.
`BuiltInBodies` now lists the functions that PostgreSQL writes in SQL, and forms have all their constants worked out. That was checked on 1,351 further pairs, on both engines.

Another model tester found that the first fix had broken windows: a whole `PARTITION BY` or `ORDER BY` key with a subquery was computed anew. `Groups.windowOver` now reads the grouping key, also for one that folds to a constant.

The same tester found a regression: two `EXISTS` that differed only in their select lists were one key, since their plans drop those lists. So were a comma and `CROSS JOIN`, and `NATURAL` and `USING`.
`Copies` now compares the dropped lists and the written shape of each `FROM` too. Of 2,976 queries over pairs of subqueries, 828 differed before and none do now, on either engine.

`= ANY (ARRAY[4, 3])` is no longer the key `IN (4, 3)` over a `bigint`. Of two keys with one form, `PARTITION BY` now reads the one that it names, and not the first.
Of 4,928 queries over such pairs, most with windows, 736 differed before and 384 do now. Sixteen of those had agreed by chance, where PostgreSQL splits a partition as below.
At first this took the wrong one of two equal keys under `GROUP BY 2, ROLLUP (1)`. A wider comparison showed that, and it now takes the first in the select list.

**Open (`key-synonyms`).** PostgreSQL also takes in the body of a stored SQL function, so `following(a)` can be the key `a + 1`. Here it is called.
A try bound such bodies in `KeyForms`. It mended 30 of the 56 pairs that differ among 169, but not nested or polymorphic calls. It also broke an upgrade: once the key replaces a query's only call, the proxy
sends the query whole, and an engine of fd38b102 still finds the call and answers `0A000`. It was taken back. A fix needs the engines to be told which rules a read was bound by.
Under `GROUP BY b, ROLLUP (b = true)`, PostgreSQL counts one row in a window's partition by `b` that has two. Here it is two.
It sorts by the first of the two keys and then looks for changes in the other, so its answer depends on the order of its hash table. A window's plain argument `b` reads that first key too.
A model tester of statements found that `s` and `s COLLATE "C"` are one key. `Groups` finds keys by their bound values, and those hold no collation.
If a select list has a constant such as `1::bigint` twice, PostgreSQL takes only the named copy for the key, and here both are. A window can read the wrong one of two equal subqueries. A window over a constant key differs too. None of these has had an attempt.
Where a form needs a column that is not grouped, as `NOT a > 1` under `ROLLUP (a > 1)`, PostgreSQL reads some leftover row. Here the key is read.

**Cost.** A query with grouping sets over expressions is restated twice as it is bound.

**Test.** `cases/grouping-keys.txt`.

A model tester of the fixes compared 1,400 windows over two spellings of one key. Letting `PARTITION BY` read the key that it names mended 34 and broke 6, and 415 differ either way.
The change stays, since the old bug was the commoner. One of the six is an open case of `key-synonyms`.
