# A piece read a saved subquery as empty

Found by the replay of the cases in a pipeline.

**Showed.** In a transaction that arrived whole, a `DELETE` whose key came from a `WITH` query with `nextval` deleted nothing, and committed.

**Cause.** A write keeps the rows of such a subquery in a slot of their own. A piece never filled that slot, and pieces were admitted by a list of what was forbidden, which did not name it.

**Fix.** `Shortcut` admits a plan only if it meets all its needs, and a piece does not meet `SAVED_ROWS`. The writer sends such a piece back too, since an older proxy may send it.

**Cost.** Such a transaction goes statement by statement.

**Test.** `cases/shortcuts.txt`, and `ReplayedCasesTest`.
