# A returned row skipped its domain

B171. Found by a model tester of stored code.

**Showed.** A negative amount was stored in a positive domain.

**Cause.** Returned rows were compared by their base types, and taken as they were.

**Fix.** They are assigned to the declared types. A bad value gets the domain's error, where PostgreSQL gives `42804` for any value.

**Cost.** None measured.

**Test.** `cases/routine-values.txt`.
