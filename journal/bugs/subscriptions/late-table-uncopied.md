# `copy_data = false` skipped tables that were published later

B202, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** A table that was published before the first `ENABLE` got no copy.

**Cause.** The worker's first attempt counted as the start.

**Fix.** `CREATE SUBSCRIPTION` stores the tables itself.

**Cost.** A subscription of the last release that has never run still takes its first attempt for the start.

**Test.** `SubscriptionGapsTest`.
