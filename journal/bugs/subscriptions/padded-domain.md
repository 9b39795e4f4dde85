# A value of 2 MB in a domain ended the controller

Found by a model tester of subscriptions.

**How it showed.** It ran out of memory at each start.

**Cause.** The fix for `NOT NULL` domains padded a list to 256 rows by repeating its last row.

**Fix.** A list that ends in a large row is split instead.

**Cost.** Up to 30 statements in place of one, for such a list.

**Test.** `SubscriptionChangesTest`.
