# A delete with a locking subquery fired the triggers of updates

Found by a model tester of stored code.

**Showed.** `DELETE ... WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)` ran the table's `UPDATE` statement triggers, whose audit rows committed.

**Cause.** A write's events were read off the rights that it needs, and a lock needs `UPDATE`.

**Fix.** That right no longer counts as an event.

**Test.** `cases/queue-triggers.txt`.
