# Inserts into other partitions hid the rows of an attached one

Found by a model tester of subscriptions. e0207af34 has it too.

**How it showed.** A table was published through its root, and meant to differ. One transaction filled a table, attached it, and inserted as many rows into another partition. A `GRANT` followed. The attached rows never arrived, under `following`.

**Cause.** Sent rows are counted by root, so those of other partitions paid for the unsent ones. The order of commands would have shown it, but `GRANT` replaces the row of `pg_class` that tells it.

**Fix.** The row of `pg_inherits` is asked too, which later commands leave alone. Rows that a transaction wrote before it attached their table were not sent.

**Cost.** One more subquery when a table is in doubt.

**Left.** `attach-behind-inserts`: if a later transaction attaches the table, no command numbers can be compared. By reading, the same holds if a subtransaction attaches it, or if the rows have been locked since. The stream does not say which partition each change went to, so they cannot be counted apart. Transactions' numbers do not show the order of their writes, so a test of those would stop at new partitions of a busy table. Neither was tried.

**Test.** `SubscriptionProofsTest.rowsForOtherPartitionsDoNotHideAnAttachedOne`, and the one after it for what is left.
