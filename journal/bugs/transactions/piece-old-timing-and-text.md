# A piece used a key's old timing, and its first statement's text and time

B159. Found by a model tester of pieces.

**Showed.** A child before its parent committed after `NOT DEFERRABLE`. In a pipeline, `current_query()` and `statement_timestamp()` were the first statement's.

**Cause.** Pieces listed their premises without the foreign keys. Only the first message had arrived, as the session saw it.

**Fix.** `EarlyPremises` adds the keys for both callers. Each statement from a message of its own arrives before its steps are made.

**Cost.** One more premise for each key.

**Test.** `AcrossProxiesTest` and `WholeRequestsTest`.
