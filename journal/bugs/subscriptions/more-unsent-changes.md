# Three more kinds of unsent rows went unnoticed

Found by a model tester of subscriptions.

**How it showed.** Rows were missing under `following`: in a publication without truncates, in a table that stayed unlogged, and in a loaded table that was attached.

**Cause.** Only complete publications were compared, and the look every two seconds covered only tables that were both followed and published.

**Fix.** All are compared, and a difference passes only if its counts fit what the publication leaves out. The look covers unlogged tables and new partitions. A partition that only the source detaches is a difference of definitions, which the cutover refuses.

**Cost.** Two more catalog queries on the source every two seconds. A new partition that is missing here stops the subscription before its first row.

**Test.** `SubscriptionGapsTest`.
