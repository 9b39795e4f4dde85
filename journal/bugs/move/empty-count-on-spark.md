# On Spark, regr_count of no rows was NULL beside a DISTINCT call

Found by a model tester of the fix for B232.

**Cause.** That fix computes plain calls apart from `DISTINCT` ones. With no rows Spark then gives a call's default, which those of the pack lack.

**Fix.** The pack's counts get 0 there. Its other aggregates are NULL for no rows.

**Test.** `large-statements.sql`.
