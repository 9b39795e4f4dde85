# Two kinds of commit skipped the deferred checks of a function's writes

**Showed.** `CREATE TABLE t AS SELECT f()` committed a row without its parent, if `f` had inserted it under a deferred foreign key.
So did the commit that fills a `WITH HOLD` cursor over `f()`.

**Cause.** A schema change on its own commits by itself, and never looked for deferred checks. A held cursor is filled after those have run.

**Fix.** Such a schema change leaves the commit to the ordinary path, which runs the checks once more after the cursors.
A commit that still finds a waiting check now fails, so a third such path cannot store an orphan.

**Test.** `cases/deferred-checks.txt`.

Found by: the cases for deferred triggers, which wait in the same list.
