# A row near the limit got `40001` each time

Found by a model developer.

**Showed.** With a whole cluster on three cores, a `COPY` of one row of 127 MB failed five times in five, since the proxy gave up on its engine.

**Cause.** The engine's buffer for the request grew by 4 MB at a time, and so copied 2 GB. That took over a second, and probes wait behind the request, so the engine seemed silent.

**Fix.** The buffer gets the frame's size at once. A node is not silent while a frame of over 4 MB is getting through to or from it, as a slow link needs. The same load then passed four times in four, in 3.6 to 5 s. No slow link was tried.

**A failed try.** A connection refuses requests while 128 MB are queued. Making them wait instead did not help, and was undone.

**Test.** Two in `NetworkTest`.
