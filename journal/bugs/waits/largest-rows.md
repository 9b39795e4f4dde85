# A row near the limit gets `40001` each time

Found by a model developer.

**Open.** With a whole cluster on two cores, rows of up to 100 MB loaded. One of 127 MB failed five times in six, since the proxy gave up on its engine.

**Cause.** Not proved. A probe shares the row's connection, so it probably waits behind it for more than the second that a node may be silent.

**Tried.** A connection refuses requests while 128 MB are queued. Making them wait instead did not help, and was undone.

**Test.** None, since it would assert on speed.
