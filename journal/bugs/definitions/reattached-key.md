# A detached partition could not be attached again

Found by a model tester of the core.

**Showed.** If its table has a foreign key, `ATTACH PARTITION` gives `42710`.

**Cause,** by reading. `DETACH` gives the table a copy of that key, and `ATTACH` does not merge it with its original.

**Fix.** Each key of an ancestor takes the place of one valid key of the table that has the same columns, parent and rules.

**Test.** `cases/reattached-partitions.txt`.
