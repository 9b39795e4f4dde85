# A proxy that was cut off kept its clients

**Showed.** In a cluster of 1,000 nodes, one proxy was cut off from all the others for 15 s, but not from HAProxy. Its clients retried there for 16 s.

**Cause.** `/accepting` ignored the catalog on purpose: when the catalog is down, dropping every client of every proxy would only add to the harm. And a verdict that a node limps cannot reach one that is cut off.

**Fix.** A proxy that gets no read point asks some proxies and catalog members of other zones. If none answers and the catalog is still silent, it answers 503.

Sending clients away between transactions, as a slow proxy does, was the other option. But each client that is in a statement would first wait out its nine seconds, and the locks that such care preserves lapse anyway.

**Test.** `IsolationTest`.

Found by: a run on many machines.
