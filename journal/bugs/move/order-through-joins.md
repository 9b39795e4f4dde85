# On the Spark cluster, a join still lost an order in two ways

Found by a model tester of the fix for B232.

**Showed.** A correlated subquery stored its lists out of order. `ON CONFLICT DO NOTHING` kept rows of the second branch of a `UNION ALL`.

**Cause.** A join's rows were sorted back in one task only if its left side had a whole order. Otherwise each partition was sorted by itself.

**Fix.** That shortcut is gone.

**Cost,** not measured. A join with any ordered side, such as `VALUES` or `unnest`, ends in one task, unless what reads it ignores the order.

**Test.** Two in `SparkClusterTest`. Only that of the right side was seen to fail. Two forms of the one for a union passed without the fix too, but the tester's own script now holds.
