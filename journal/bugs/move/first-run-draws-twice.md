# A shape's first run on the Spark cluster repeated an earlier write's draws

Suspected by a model developer from reading, and then repeated.

**Showed.** `WITH run AS (INSERT ... RETURNING n) UPDATE large ...` skipped a value of the insert's serial.

**Cause.** The batch node asks for a witness check before it runs a new shape. The proxy then started the whole statement again.

**Fix.** It sends only that step again. A second such interruption of one step, as when the batch node restarts during the check, still repeats the statement.

**Test.** `SparkClusterTest.aFirstRunRepeatsNoEarlierWrite`, which failed before.
