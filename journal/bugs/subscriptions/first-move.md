# The steps of the first move failed, or left objects behind

B214, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** The dump's `REPLICA IDENTITY` was refused. Materialized views stayed empty and large objects were missing.

**Cause.** The clause was not implemented, and the cutover looked only at tables.

**Fix.** The clause is kept and shown. The cutover refuses and names the rest, and the page has a step that fills the views.

**Cost.** A source with large objects cannot be cut over unless its writers are stopped by hand.

**Test.** `replica-identity.txt` and `SubscriptionCutoverTest`.
