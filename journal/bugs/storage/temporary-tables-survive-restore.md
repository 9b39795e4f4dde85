# Temporary tables survived a restore

**Showed.** By reading: a cluster that was restored with fewer proxies, or other names, kept the temporary tables of the backup's sessions for good.

**Cause.** Only the proxy that a temporary schema names drops it.

**Fix.** A restore gives all such schemas to the new cluster's first proxy.

**Cost.** None.

**Test.** `NewDatabasesTest`.

Found by: the review of the first fix for B217.
