# A change was applied with its values one column off

Found by a model tester of the fix for a swap of columns.

**Showed.** After a migration that dropped a column, added two, filled them and dropped another, one new column had the other's values.

**Cause.** That fix gave a name which the stamp lacks the next number, though a column may have been dropped in between.

**Fix.** `FormerColumns` weighs every numbering that fits, by the stamp's names and the present ones. If two fit equally, the subscription stops before it writes.

**Test.** `SubscriptionChangesTest`.
