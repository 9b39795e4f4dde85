# A copy left out a new column

B199, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** A column that was added while the copy waited for its snapshot stayed null.

**Cause.** The copy and the comparison read the definition before they had the snapshot.

**Fix.** Both read it in the snapshot, under a lock, and start again if a name means something else by then.

**Cost.** A few more catalog queries for each table.

**Test.** `SubscriptionGapsTest`.
