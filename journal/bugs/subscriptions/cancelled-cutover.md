# A cancelled or failed cutover left the source read-only

B206, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** The source became read-only long after a cancel, or stayed so after its restart. A failed `DROP SUBSCRIPTION` left the subscription disabled.

**Cause.** The proxy only stopped waiting. The undo used the connection that had failed.

**Fix.** The proxy tells the controller to give up, and waits for the outcome. The controller also gives up when the proxy falls silent. The undo has new connections, and a token on the source fences it. A new slot is temporary until the command is sure to finish. What cannot be undone is `08007`.

**Cost.** A cancel can take up to 35 seconds while the source is out of reach. Three new messages, which a controller of the last release does not serve.

**Test.** `SubscriptionCutoverTest`. No test freezes a controller in a cutover.
