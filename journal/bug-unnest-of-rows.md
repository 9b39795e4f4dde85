# unnest in FROM does not spread a table's rows

**Seen.** `SELECT r.* FROM t, unnest(ARRAY[t]) r` gives one column of whole rows, and `r.b` gives `42703`. PostgreSQL gives a column for each field.

**Open.** No fix was tried. The open case `unnest-of-rows` is in `cases/single-values.txt`.
