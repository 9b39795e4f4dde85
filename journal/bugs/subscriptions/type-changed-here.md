# A running stream rounded values after a change of type here

Found by a model tester of subscriptions.

**How it showed.** 0.0049 was stored as 0.00, under `following`.

**Cause.** A table's fit was tested only when the source described it.

**Fix.** Before each commit, the columns of the tables that it wrote are read again, under the writes' own locks.

**Cost.** One catalog query here for each table in each commit.

**Test.** `SubscriptionChangesTest`.
