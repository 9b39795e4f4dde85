# A volatile WITH query beside a locking subquery was refused

From B166's fix. Found by a model tester of the fixes.

**Showed.** `0A000` for a write with a trigger or a function.

**Cause.** The writer computed the changes and the proxy the result, so they could not share the rows.

**Fix.** The locking subquery becomes a step of its own.

**Cost.** One more round trip.

**Test.** `cases/triggered-writes.txt`.
