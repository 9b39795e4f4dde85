# Some dumps with literals of row types did not restore

Found by a model tester of statements.

**Showed.** `p pair[] DEFAULT '{}'`, `coalesce(array_agg(mk(id)), '{}')` and `mk(id) IN (NULL, mk(1))` were accepted. Their dumps have casts to row types, which got `0A000`. So did `a(NULL::pair)` in a view.

**Cause.** A stored tree could not name a row type. [Two](rows-and-polymorphs-in-dumps.md) [earlier](row-nulls-in-dumps.md) fixes took the cast off where the place gave the same type, which left every other place.

**Fix.** A third such rule would have left `ARRAY[NULL::pair, ...]` and `ROW(1, 2)::pair`, which PostgreSQL's dumps have. So both rules are gone, and a tree names the type by its oid, from cluster version 7 on.
A definition depends on that type as on a function that it calls, and follows it through `ATTACH` and `DETACH`.

47 definitions were then dumped and restored from here to here, from PostgreSQL to here, and from here to PostgreSQL. That found two more faults. An array of rows was shown as `record[]` in a comparison.
And a view's column did not depend on its row type, so the placeholder of a view that groups by a key came before that type's table.

**Limits.** An index and a domain's check are bound with no other entry at hand, and still cannot name such a type. Neither could be made before.
A cast such as `'(1,2)'::t` is read field by field at each use, so `ADD COLUMN` and `DROP COLUMN` on `t` are refused while one is stored. A NULL and an empty array do not count.

**Test.** `cases/row-casts.txt` and `FaithfulDumpsTest`.
