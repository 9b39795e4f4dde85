# A cutover succeeded though the rows differed

B205, found by a model tester of subscriptions; one form was a known issue.

**How it showed.** Rows that `ALTER TABLE` changed never arrived. The comparison passed after the source dropped a partition.

**Cause.** The cutover compared nothing, and the comparison read only the source's present leaves.

**Fix.** The cutover compares before the pause, and in it those tables whose [stamp](unsent-changes.md) or definition has changed. The comparison adds tables that were once copied, and parents whose partitions differ.

**Cost.** A cutover reads every row on both sides, and every definition again in the pause. Tables that are meant to differ need `--writers-stopped --uncompared`.

**Test.** `SubscriptionCutoverTest`.
