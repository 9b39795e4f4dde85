# A subscription fired the triggers of another kind of change

This was the known issue `replica-triggers`. A subscription writes with ordinary SQL, which could not say two things.

- A `TRUNCATE` must leave out a table that was copied after it, but that table's foreign key forbids this. It became a `DELETE`. The session now tells the proxy, which skips that check.
- No `UPDATE` may set a column that is `GENERATED ALWAYS AS IDENTITY`. Without a key it became a delete and an insert, and with one the subscription stopped.
  A setting could not allow it, because engine A binds the text again without the session. So the text says it: `turntable.replicated(value)`.

Reading the code showed a third: statement triggers were left out for all writes of the session, those made by a trigger's function too.

**Test.** `SubscriptionChangesTest`.
