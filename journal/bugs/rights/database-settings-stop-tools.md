# One database's settings stopped the whole cluster's dry run

Found by a model tester of the fixes.

**Showed.** After `ALTER DATABASE ... SET default_transaction_read_only = on`, or a tiny `statement_timeout`, `migrate --dry-run` failed.

**Cause.** The tools fixed only the search path and the time of their sessions.

**Fix.** They also fix the transaction's modes, the engine, and the timeouts of statements and idle sessions. `lock_timeout` still applies, since it protects the database's own traffic.

**Cost.** A role's or database's defaults for these no longer bind the console, `migrate` or `subscription`. `turntable.time_limit` does.

**Test.** `PlantedCodeTest.noSettingOfADatabaseStopsTheDryRun`.
