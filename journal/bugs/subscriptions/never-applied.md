# Some changes could never be applied

B212, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** The subscription stopped for good at a partition without a key, a truncated parent, a null in an `INCLUDE` column, a new identity, and a change older than a definition that was changed here first.

**Cause.** Each was written in SQL that Turntable refuses, or checked against the change's own old description.

**Fix.** A partition's rows are found through its root, and `INCLUDE` columns are no part of a key. Definitions are checked against the source's present one. See also [the kinds of change](../triggers/subscription-changed-kinds.md).

**Cost.** None.

**Test.** `SubscriptionChangesTest`.
