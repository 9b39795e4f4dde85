# Notices ended a proxy (B241)

**Showed.** `RAISE NOTICE` in a loop exhausted the proxy's heap, though the client was reading.

**Cause.** A notice was added to the reply's buffer, and nothing sent that before the statement ended.

**Fix.** Each notice is sent at once, as in PostgreSQL, and the statement waits while its client is behind.

**Cost.** One write to the socket for each notice.

**Test.** `NoticesTest`.

Found by: a model tester of stored code.
