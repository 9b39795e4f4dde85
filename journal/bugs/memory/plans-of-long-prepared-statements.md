# The plans of long prepared statements ended a proxy

**Showed.** Ten JDBC connections with `reWriteBatchedInserts` ended a proxy of 384 MB with `OutOfMemoryError`.

**Cause.** A statement that is too long for the plan cache kept its plan for as long as it was prepared, and so did any that never ran.
A plan took about 19 bytes a character, and 3 were charged.

**Fix.** Between runs, a long statement holds its plan by a soft reference, and is bound again if that has gone. One that has not run releases its plan
when the session prepares the next, or names a counted one. A higher charge was rejected: it would refuse pools that work today.

**Cost.** A proxy that is short of memory binds long statements again.

**Commands, and the last query.** A prepared command that is no query or write keeps its syntax tree. A `CREATE TABLE AS` of 20,000 rows was charged 240 kB for at least 640.
It is now charged 64 bytes more for each token, so a function's body, which is one token, costs what it did. A long query is charged for its plan until that is released.
Releasing it at once was rejected, as the messages after a `Parse` go by that plan. `PreparedStatementsTest` has both.

**Test.** `ManyLoadsTest.manyPreparedStatements`. A first form with long `VALUES` lists also ended the proxy, but took minutes.

Found by: a model tester of clients.
