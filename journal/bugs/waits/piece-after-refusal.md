# A request that was turned away still committed

Found by: a developer, whose trial of a narrower admission filled the proxy's queue.

**Showed.** A pipeline whose `statement_timeout` passed in that queue got `08007` with no fault, and had committed.

**Cause.** The proxy read ahead and ran the whole transaction as a piece. Only then did the first statement's turn come, and with it the error. A cancel, or three seconds in the queue, took the same path.

**Fix.** A request that was turned away is not read ahead.

**Test.** "a piece that times out for a place" in `SlowQueues`, which got `08007` before.
