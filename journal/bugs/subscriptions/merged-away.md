# Merging cancelled the wrong insert, and hid rows from triggers

B201, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** Under a deferred key, a row's old version stayed and its new one vanished. An outbox's triggers never fired.

**Cause.** A delete met a gathered insert by its key alone. The proxy notices a trigger only in a statement that is sent.

**Fix.** Whole old rows must match in every value, and a key with a generated column is never merged. A merge that hides a change asks `pg_trigger` first.

**Cost.** One catalog query for each commit with a merged change. Two rows that differ only in a generated key column stop the subscription.

**Test.** `SubscriptionGapsTest`.
