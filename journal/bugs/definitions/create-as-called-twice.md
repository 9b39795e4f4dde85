# `CREATE TABLE AS` ran its function twice, and `DECLARE` ran a `DELETE`

B180. Found by a model reviewer of the design.

**Showed.** After a wait for its name, the statement called its function again. A cursor's `WITH` could write.

**Cause.** Schema changes counted only triggers before a new run. `DECLARE` looked only for locking subqueries.

**Fix.** `Attempts` gives `40001` in place of a new run after any call. `DECLARE` refuses writes, as PostgreSQL does. A first try refused before the wait, which no retry would have cured.

**Cost.** A schema change that has called a function, and then loses a race, must be sent again.

**Test.** `RefusedWithoutEffectTest`.
