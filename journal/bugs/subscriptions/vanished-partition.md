# A partition that came and went left its rows here

A lead of a model tester of subscriptions.

**How it showed.** Under `publish_via_partition_root`, the source made, filled and dropped a partition. Its row stayed here, under `following`.

**Cause.** The stamp lists the present partitions, and so was as before.

**Fix.** The source describes a partition before its first change. If that one is gone at the commit, its root is compared.

**Cost.** One query on the source for each newly described partition.

**Test.** `SubscriptionGapsTest`.
