# Traces logged strings

Found by a model reading of the docs.

**Showed.** A secret in a string reached the log unless the word `password` came before it.

**Cause.** The log used the text of `pg_stat_activity`.

**Fix.** A logged text ends at its first string.

**Cost.** Traces show less of a statement.

**Test.** `RoleLimitsTest.noStringReachesTheLog`.
