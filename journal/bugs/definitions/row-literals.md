# Some dumps with literals of row types do not restore

Found by a model tester of statements. Open, as `row-literals`. No fix was tried.

**Shows.** `p pair[] DEFAULT '{}'`, `coalesce(array_agg(mk(id)), '{}')` and `mk(id) IN (NULL, mk(1))` are accepted. Their dumps have casts to row types, which get `0A000`. So does `a(NULL::pair)` in a view.

**Cause.** A stored tree cannot name a row type, and `RowNulls` takes the cast only off a NULL.

**Test.** An open case in `cases/small-statements.txt`.
