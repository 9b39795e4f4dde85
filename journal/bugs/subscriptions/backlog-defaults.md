# A row that was older than a column got the column's present default

Found by a model tester of subscriptions. e0207af34 has it too.

**How it showed.** The source had committed an insert that was not yet applied. Both sides then ran `ADD c text` and `ALTER c SET DEFAULT 'new'`. The row had null there and `new` here, under `following`, even with a complete publication.

**Cause.** A new column's rows are checked once, before the older changes are applied. Those lack the column, so the insert here filled it with today's default.

**Fix.** Such an insert now writes what the source gave its old rows: the value in `attmissingval`, or null if there is none and the table still has its files. If the source has since made the column `NOT NULL`, the default stands in until the update that filled it arrives.

**Option that lost.** Comparing the table after each such insert would only turn the wrong row into a stop, and would stop a table that is meant to differ at every new column behind a backlog.

**Cost.** Up to three catalog queries for each such column, when an older change is first met. A check or unique key that was added since, and that the first value breaks, now stops the subscription until it is dropped here for that while.

**Left.** `backlog-defaults`: after a rewrite the first value is not stored, so the default is used as before. And a change has only names, so after `DROP v; ADD v` the old value goes into the new column. Both change the stamp, so a comparison finds them, unless the table is meant to differ. No cure was tried for these two.

**Test.** `SubscriptionProofsTest.aRowThatIsOlderThanAColumnGetsItsFirstValue`, and the two after it for what is left.
