# An unknown role's salt came from the first password (B92)

**Showed.** After a restore, a stranger could test guesses of the administrator's password offline.

**Cause.** The password was the key of the decoy.

**Fix.** The key is the cluster's secret, which is random.

**Test.** `LoginTest`.

**Independent try.** None was made.
