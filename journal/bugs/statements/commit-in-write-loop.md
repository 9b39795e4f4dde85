# A loop over a write's rows could commit

The manual listed it as a difference.

**Showed.** `FOR r IN UPDATE ... RETURNING ... LOOP COMMIT` saved the update. PostgreSQL fails with `55000`.

**Cause.** The loop holds all its rows, so nothing stood in the way.

**Fix.** It fails in the same way. A procedure that relied on it must select the rows in its loop, and write them in the body.

**Test.** `cases/rows-reached.txt`.
