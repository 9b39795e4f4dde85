# Nothing is sampled in a transaction that has made a temporary table

**Found by** a model tester of the drift checks. A job with `CREATE TEMP TABLE ... ON COMMIT DROP` committed 854 wrong fees under a planted fault, with no report. Another form of B312.

**Cause,** by reading. After any schema change a transaction offers no sample, even of a statement whose own tables are committed and unchanged. A materialized view's refresh never offers one.

**Open.** It was found too late for a fix. A sample needs only that the statement's own definitions are committed.

**Test.** `SampledPathsTest.aTransactionThatHasMadeATemporaryTableIsSampled` is expected to fail.
