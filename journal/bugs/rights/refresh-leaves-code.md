# A refresh let the view's owner leave code in the session (B191)

**Showed.** A cursor `WITH HOLD`, a temporary view or a prepared statement later ran as the administrator who had refreshed the view.

**Cause.** Only deferred triggers were refused there.

**Fix.** PostgreSQL's whole list is refused with `42501`: those three, other temporary relations, `CLOSE`, `DEALLOCATE`, `DISCARD`, `LISTEN` and `UNLISTEN`.

**Cost.** A materialized view whose function makes a temporary table no longer refreshes, as in PostgreSQL.

**Test.** `cases/owners-code.txt`.

Found by: a model tester of rights in routines.
