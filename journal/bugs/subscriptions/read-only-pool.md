# A failed cutover left sessions of the source read-only

Found by a model tester of subscriptions.

**How it showed.** Under a role that could not end a superuser's session, other sessions kept getting `25006`.

**Cause.** One statement ended all sessions, and failed at the first that it might not end.

**Fix.** Such a role is now [refused first](definitions-past-cutover.md). For a hosted server's role that passes that check, the sessions are then ended one by one.

**Test.** `SubscriptionCutoverTest` has the refusal. The rest has no test, as plain PostgreSQL has no such role.
