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

A model tester of the fixes compared 1,400 windows over two spellings of one key. Letting `PARTITION BY` read the key that it names mended 34 and broke 6, and 415 differed either way.

## The second fix (`key-synonyms`)

Each fix above had added a case to a lookup by bound value. These still differed: stored SQL functions, `COLLATE`, copies of a constant or a subquery, set-returning keys with subqueries, windows, and forms that need a column which is not grouped.
So the lookup was replaced by PostgreSQL's own three steps, read from its source.

| Step | Rule | Class |
| --- | --- | --- |
| Parser | A key is an entry of the select list: the first that is spelled like it. `COLLATE` counts, and whether a cast is written does not. So is a window's key. | `GroupKeys`, `KeySpellings` |
| Planner | Only that entry is the key. All else is simplified, with the bodies of simple SQL functions, and reads the first key of each form. Constants and subqueries match nothing. | `Groups`, `KeyForms`, `StoredBodies`, `KeyCalls` |
| Executor | A column that is not grouped comes from a row of the group. A window sorts by the first key of its key's form, and parts the rows wherever its own key changes. | `pg_first_row`, `GroupedWindows` |

The six broken windows were a wrong guess about the parser: `v = 'a'` and `v::text = 'a'` are one key to it, and were two here.

3,000 generated queries over ten families of spellings ran on both engines, half of them with windows. PostgreSQL ran each four times, with the rows in both orders and with hashing on and off.

| | Differ, of 2,931 on which PostgreSQL agrees with itself | Differ, of the other 69 |
| --- | --- | --- |
| Before | 310 | 53 |
| The three steps, with a window parted by both keys | 45 | 15 |
| With runs numbered by two further windows, and a cast under its `COLLATE` | 25 | 15 |

Parting by both keys was the simpler try. It broke a written case, because PostgreSQL joins neighbouring rows whose own key is equal.

Of the last 25, 14 were queries that PostgreSQL rejects with `42803`, such as `b IS UNKNOWN` under the key `b IS NULL`. The next section is about those.
In the other 11 PostgreSQL's answer follows from its plan: which row of a group it has kept (9), or that it skips a window's sort, for a constant or after a single sorted rollup (2). No rule over the query gives those, so [the manual](../../../docs/sql/supported.md) names them.

**Upgrades.** An earlier try took bodies in and was taken back: once the key replaced a query's only call, the proxy sent the query whole, and an older engine still found the call.
Now the plan holds both readings (`StoredBodies.either`), and `Pieces` picks the new one only under the third division. A stored view that relies on `s` and `s COLLATE "C"` being one key still binds.

**Cost.** A query with grouping sets over expressions is restated twice as it is bound.

## Tests that mean the same

The binder makes one node of `IS NULL` and `IS UNKNOWN`, and says `IS NOT NULL`, `NOT IN` and `NULLIF` with parts that PostgreSQL's parser lacks. Each of those matched a key.

| Option | Result |
| --- | --- |
| The check compares forms too | Not built. Marks go by identity, so one that a copy had lost would refuse a good query. Forms are also simplified, and the parser's trees are not. |
| A node of its own for each syntax | Not built. The planner and the rewriter would each need every rule twice. |
| **`WrittenShapes` notes the syntax on both sides** | Kept. Two nodes differ only if both have notes, or one is a mere part. A lost note lets a bad query through, as before. |

Only a client's own text is refused, so stored views keep binding. A written cast goes under its operand's `COLLATE`, as in PostgreSQL, so the key `v COLLATE "C"` no longer groups `(v COLLATE "C")::text`.
One difference ran the other way: PostgreSQL reads `a IS DISTINCT FROM NULL` as `a IS NOT NULL`, and now the binder does.

**Test.** `cases/grouping-keys.txt`.
