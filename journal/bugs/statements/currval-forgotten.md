# A failed engine cost a session its currval

Found by a model tester of the core, as P62 with seed 11006.

**Showed.** `currval` gave `55000` after a write that drew nothing had met a frozen engine.

**Cause.** `WriteAttempt` forgot all the session's values whenever it had to read a committed write's answer back.

**Fix.** It forgets them only if the statement names a sequence.

**Its own values** were still lost, as only its engine knew them, and its rows need not show them. The writer now tells the proxy before it commits. If the proxy does not hear, the proxy commits.

**Cost.** One round trip between the two for a write outside `BEGIN` that names a sequence. An engine of the last release does not tell, and the values are then forgotten as before.

**Test.** Three in `FailuresTest`.
