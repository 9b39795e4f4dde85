# Dry runs and subscription commands waited as long as their proxy was frozen

Found by: a model tester of the fixes to the cluster.

**Cause.** They may rightly take hours, so their connections had no time limit.

**Fix.** `SessionWatch` looks for the session in `pg_stat_activity`, and cuts the connection once it has not been seen for a minute.
A cutover behind a frozen proxy ended after 80 s, and a sound one that waited for 76 s went on.

**Cost.** A second connection for a command that takes over five seconds.

**Test.** `FrozenNodesTest`. It calls the new class, so it was not seen to fail.
