# Sequences keep their value in the catalog

**Problem.** A sequence was a counter of steps that could only grow. `setval` to a lower value, and `RESTART`, replaced the sequence by a
new one when their transaction committed. Values that other sessions drew before that commit were given out again: after
`BEGIN; SELECT setval(s, max(id))`, four inserts elsewhere and `COMMIT`, a `serial` column held repeated ids.

| Option | Why not, or why |
| --- | --- |
| Refuse the commit if anyone drew meanwhile | No retry cures it on a busy table, and `setval` would still be undone by `ROLLBACK` |
| Keep replacing the entry, and make others wait | The waiter's plan names a sequence that no longer exists, so a `COPY` or a `SELECT nextval` under way must fail. The object id changes, and views cannot follow |
| Hold the value and options in the catalog's state | Chosen. `setval` is one log entry, and a waiter goes on with the new increment under its old plan |

An `ALTER` is a pending version of that state, which only its transaction sees. Nothing releases it at a rollback: the next user asks
the holder's proxy, and releases it if the transaction is gone or the proxy silent. The commit checks that it is still pending, so
that time-out decides no safety. `setval` carries a commit id, because the client resends commands, and a second application
would repeat the values drawn in between.

These waits are outside the deadlock detector, and so end after 8 seconds.
