# BoringSSL for TLS

**Problem.** Every deployment uses TLS, and no benchmark did. Timing each interface showed that a new connection was the dearest part: 8 ms of a proxy's processor time.
When a proxy with 4,500 clients fails, its neighbour would spend 36 s of it on their return.

Netty uses BoringSSL when its library is on the class path and loads, and the JDK's TLS otherwise. So the change is one dependency, of 2.7 MB.

One proxy on four crowded cores, with pgbench, an elliptic-curve certificate, and TLS between the nodes too. Single runs, a few minutes apart.

| | The JDK's | BoringSSL |
| --- | --- | --- |
| Proxy's time for a connection with SCRAM and one read | 8.0 and 9.3 ms | 3.2 ms |
| The library's share of a proxy serving key reads | 12% | 9% |
| The same, serving answers of 10,000 rows | 28% | 23% |
| Proxy's time for a key read | 55 and 62 µs | 66 and 73 µs |

Only the first is a clear gain. The machine was busier during the later runs, which we take to explain the last row, since the library's share fell.
Each connection now has its TLS buffers outside the Java heap.

## The other interfaces

`writes.sh` on a default cluster of 13 nodes on those four cores, without TLS, while it was still compiling. That is far too small a machine, so these only rank the gaps.

| Load | Turntable, a second | PostgreSQL |
| --- | --- | --- |
| Prepared key reads, 32 clients | 19,800 | 96,000 |
| The same with literals | 20,500 | 67,300 |
| A prepared query on `information_schema.columns`, with seven tables | 7,200 | 38,000 |
| 10,000 rows | 301 | 544 |
| New connections; PostgreSQL asked for no password | 226 | 356 |

The short statements have the widest gaps, for one reason: each needs a read point, and with few clients that is four packets of its own. A warm cluster with one proxy and one engine
served 37,000 key reads a second on the same cores, with half of the proxy's time in the kernel.
