# The plans of long prepared statements ended a proxy

**Showed.** Ten JDBC connections with `reWriteBatchedInserts` ended a proxy of 384 MB with `OutOfMemoryError`.

**Cause.** A statement that is too long for the plan cache kept its plan for as long as it was prepared, and so did any that never ran.
A plan took about 19 bytes a character, and 3 were charged.

**Fix.** Between runs, a long statement holds its plan by a soft reference, and is bound again if that has gone. One that has not run releases its plan
when the session prepares the next, or names a counted one. A higher charge was rejected: it would refuse pools that work today.

**Cost.** A proxy that is short of memory binds long statements again.

**Open,** as `uncounted-commands`. A prepared command that is no query or write keeps its syntax tree, at the same charge. No fix was tried.
A `CREATE TABLE AS` of 20,000 rows is charged 240 kB for at least 640, so `PreparedStatementsTest` is expected to fail.

**Test.** `ManyLoadsTest.manyPreparedStatements`. A first form with long `VALUES` lists also ended the proxy, but took minutes.

Found by: a model tester of clients.
