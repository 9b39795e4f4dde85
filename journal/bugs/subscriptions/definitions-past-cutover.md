# Definitions could change on the source after the cutover

What was left of B204, found by a model tester of subscriptions.

**How it showed.** Under a role that is no superuser, a `READ WRITE` client could still create and fill a table there.

**Cause.** Only a superuser's cutover made the event trigger. It also came last, so a table made just before it got no trigger.

**Fix.** The event trigger comes first, and a role that cannot make one is refused before anything is compared. Revoking `CREATE` would leave `ALTER TABLE` open, and a connection limit would shut out readers.

**Cost.** Such a role now needs `--writers-stopped`, or a superuser's connection for the cutover.

**Test.** `SubscriptionCutoverTest`.
