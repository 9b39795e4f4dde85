# `REFRESH PUBLICATION` did nothing

B215, found by a model tester of subscriptions.

**How it showed.** A newly published table stayed empty.

**Cause.** A worker was restarted only for a record with other values.

**Fix.** It is restarted whenever the record has been put again.

**Cost.** None.

**Test.** `SubscriptionGapsTest`.
