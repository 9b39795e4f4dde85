# Any role could stop an owner from adding or dropping a column (B308, B309)

Found by a model tester of rights.

**Showed.** A temporary view with `ROW(...)::t` was enough, with no right on `t`. And a change of a column's type, which PostgreSQL refuses there, silently changed what such a view gave.

**Cause.** A stored cast makes its row field by field, so adding and dropping were refused. Changes of type were not thought of.

**Fix.** `RowMakers` gives each stored cast a NULL for a new column, and takes away the field of a dropped one, in rows, literals and arrays of both. A change of type is refused while a definition names the row type, as in PostgreSQL.
Letting the change pass and the view fail was rejected: a drop and then an add would silently shift its fields.

**Cost.** None.

**Test.** `cases/row-casts.txt`.
