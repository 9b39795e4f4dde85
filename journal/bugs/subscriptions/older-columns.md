# An older change went into the wrong column, or stopped a subscription for good

Found by a model tester of subscriptions.

**How it showed.** After `DROP amount` and `RENAME amount_new TO amount`, a row had the dropped column's value. Other renames, and `DROP TABLE`, left the state `stopped` though both sides had one definition.

**Cause.** A change has only names. They were matched by name and by place, which is wrong once a column has been dropped.

**Fix.** The table's stamp gives each name's number. A table that is gone on both sides is given up. A renamed label is not translated: its table must be [copied again](unstorable-row.md).

**Cost.** A column that is added and dropped again between two stamps can still mislead it. The comparison that follows every drop finds that.

**Test.** `SubscriptionChangesTest`.
