# Idle sockets shut HTTP ports (B93)

**Showed.** 1,030 of them shut `/accepting` or the Iceberg port, and eight unfinished requests held the console.

**Cause.** The JDK's server refuses new connections when it is full. The console read requests on its eight threads.

**Fix.** The health port is served by Netty, and closes its oldest connection when full. The console takes a turn only for a request that has arrived.
The Iceberg port is still open to this: it needs the same change, with its TLS and streamed reads.

**Test.** `IdleSocketsTest`, `PortsTest`.

**Independent try.** None was made.
