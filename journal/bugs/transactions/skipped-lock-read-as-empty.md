# A locking subquery that was skipped was read as empty

Found by a model tester of the fix for needless locks.

**Showed.** A function set a setting, a `CASE` then took the branch with the subquery, and got NULL.

**Cause.** The probe had read the setting before the statement ran.

**Fix.** A probe may have only immutable calls. Any other lock is always taken, as before.

**Test.** The last case of `cases/nested-locks.txt`.
