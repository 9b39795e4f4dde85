# A row that could not be stored stopped a subscription for good

What was left of B210, found by a model tester of subscriptions.

**How it showed.** The stop lasted after the row had been made small on the source.

**Cause.** The log still has the row, and an oversized message ended the connection, so nothing after it could be read.

**Fix.** Such a message is read past, and stops the subscription only if its table still needs it. Emptying the table here starts a new copy, also after a value that is out of range.

**Cost.** A table that happens to be empty is copied again unasked, under the state `copying`.

**Test.** `SubscriptionChangesTest`.
