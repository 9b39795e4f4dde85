# Corners of the protocol that drivers reach

These were found by running drivers and reading the protocol's description. `MessagesTest` compares each with PostgreSQL.

| Symptom | Cause | Fix |
| --- | --- | --- |
| psycopg got `34000` for a cursor with a long name | SQL cut names to 63 bytes, and messages did not | Every message reads names through `Message.readName` |
| postgres.js failed for good after a column's type changed | It prepares again only if the error names the routine `transformAssignedExpr` | The error names it. The test's client now compares the three such routines in every error. |
| Describe succeeded in a failed transaction | No check | `25P02`, unless the statement returns no rows |
| Execute of a `BINARY` cursor sent binary | One list of formats stood for both `DECLARE`'s and Bind's | `BINARY` counts for `FETCH` alone, and Bind's formats for Execute alone. The second half was wrong too. |
| A client that sent Terminate and shut its sending side got no answers | The end of input closed the socket | After a Terminate, the socket stays open for the answers |

Allowing the half-closed socket was not enough: 10 MB of rows were still cut short. The first guess was that closing drops what a full socket has not taken.
It does, so a session now waits until all is written before it takes its Terminate, but that was not the cause. A stack trace showed it. Netty 4.2.21 removes a socket from
epoll once it awaits nothing, and later tries to modify that entry, not add it, so the first write that had to wait failed with `ENOENT`. 
Registering the channel anew once was not enough, since it is removed again whenever a write has drained. `HalfClosed` registers it before each flush, and `sendsMuchToAClientThatHasStoppedSending` now passes.

## Left as they are

- A client that shuts its sending side with no Terminate looks like one that died, so its statement is cancelled.
- A stale plan can fail after BindComplete, [if the Execute comes later](stale-plan-after-bind.md). Finding it at Bind would add a call to the catalog to every prepared statement.
- PostgreSQL compares 63 bytes of a message's name even if that splits a character. Here it is cut between characters, as in SQL.
