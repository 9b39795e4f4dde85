# All domains counted as one type

B208, found by a model tester of subscriptions.

**How it showed.** 0.0049 was stored as 0.00.

**Cause.** The stream equated all user types, and the copy compared only their names.

**Fix.** Both compare the base type and an enum's labels.

**Cost.** A few catalog queries for each such column.

**Test.** `SubscriptionChangesTest`.
