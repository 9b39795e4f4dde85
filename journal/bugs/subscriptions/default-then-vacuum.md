# A vacuum hid a new column's first value

Found by a model tester of subscriptions.

**How it showed.** A table was meant to differ. The source ran `ADD c text DEFAULT 'x'` and then `VACUUM FULL` or `CLUSTER`, both before the next look. With the same default here the subscription stopped, which was new. With none it went on, with null in place of `x`, as e0207af34 does.

**Cause.** The rewrite moves the value from `attmissingval` into the rows. Its absence was taken to mean null.

**Fix.** It means null only if the table still has the files of its outline. Otherwise a row from before the horizon shows the value, since a vacuum keeps each row's `xmin`. If there is no such row, the source's column must hold just one value, and every row here must have it.

**Cost.** One more scan of the source's table in that case. A table with no old row and several values in the new column now stops, even if all were sent.

**Test.** `SubscriptionProofsTest.aVacuumDoesNotHideTheFirstValueOfAColumn` and `norThatItIsAnotherHere`.
