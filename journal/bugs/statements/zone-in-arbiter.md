# ON CONFLICT missed a partial index with a time in its condition

Found by a developer.

**Showed.** `ON CONFLICT (a) WHERE at > '2020-01-01'` gave `42P10` for an index with that very condition.

**Cause.** The index stores the instant, and binding does not know the session's zone.

**Fix.** `ZonedBounds` takes the time for the index's nearest, and the statement tests that they are equal as it runs.

**Test.** `cases/stored-trees.txt`.
