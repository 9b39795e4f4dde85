# Stored rows of a table's type shifted their fields after `DROP` and `ADD COLUMN`

Found by a model tester of the fixes. Two of its forms were new in 6e6014d23, which had lifted a refusal.

**Showed.** `s::r` of a subquery's row, `f(ROW(1, 2, 3))` and a literal beside a value of the type failed after an `ADD`, and gave each field its neighbour's value after a `DROP` and an `ADD`. Dropping a field that held the only aggregate changed the view's number of rows.

**Cause.** `RowMakers` went by syntax, and knew only a written cast of a row, an array or a literal. An implicit cast has no node.

**Fix.** The binder is asked. Before the change, each tree that could meet the type is bound, `MadeRows` notes which nodes became rows of it, and `FieldChange` rewrites those. This also serves trees of earlier releases, a view that gains columns, and the refusal of a new type.
A cast under `IS NULL` is taken away instead, since PostgreSQL goes on testing the written fields. Such a test then no longer converts its fields.
Writing implicit casts into the tree when it is stored was rejected: an explicit cast cuts a text where an implicit one fails, and older trees would still lack them.

**Open.** `computed-row-field`: a `DROP` is refused, as in e0207af34, if the field holds an aggregate, a window or a set-returning call, or the row is made of a `record` value. An `ADD` is never refused.

**Cost.** A change of columns binds those views and expressions around its table that hold a row or a text with a bracket.

**Test.** `cases/row-makers.txt`.
