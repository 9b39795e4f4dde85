# Clients that a load balancer dropped kept their locks for two hours

Found by a model tester of the promises under faults.

**Showed.** After a proxy was cut off for 8 s, its dead sessions stayed `idle in transaction`, and others hung behind them.

**Cause.** The proxy left its probes of clients to the kernel's default.

**Fix.** It probes an idle client every 4 s, and gives a silent one up after a minute.

**Cost.** One small packet for each idle client in 4 s. With an answer unacknowledged, the kernel's retransmissions decide. A limit on those would also end clients that only read slowly.

**Test.** `VanishedClientTest` reads the socket's timer.
