# The source gives out sequence values after the cutover

Found by a model tester of subscriptions. It is open in part, as `source-draws`.

**How it showed.** A `READ WRITE` client drew up to 638 there, and the first value here was 605.

**Cause.** No trigger can guard a sequence.

**Fix.** A draw during the pause now fails the cutover. A later one is not stopped. Lowering each sequence's maximum would stop it, but going back to the source by resetting its default, as released, would then leave every sequence exhausted.

**Tried** on PostgreSQL 15, without success:

| Way | Outcome |
| --- | --- |
| A trigger | PostgreSQL refuses one on a sequence. |
| Revoking all rights, and a new name | A superuser still draws, through `pg_get_serial_sequence`. |
| A maximum at the present value | An unused sequence still gives its first value. A used one refuses, but also fails every insert until it is altered again. |

A lasting lock needs a prepared transaction, which is off by default and would hold up vacuum and new slots. Moving the source's sequences far ahead would break the rule that none here is behind.
`nextval` runs no user's code, so nothing can make it depend on the database's default, as the triggers do.
The triggers could raise the maximums again at the first write after the default is reset. That was not built: a client that calls `nextval` before it inserts would never reach them.

**Cost.** The pause reads each sequence twice more.

**Test.** `SubscriptionCutoverTest`.
