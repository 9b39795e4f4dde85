# A source that had gone back in time was skipped

B200, found by a model tester of subscriptions.

**How it showed.** After a restore of the source's disk, its new commits never arrived.

**Cause.** Only a slot that was ahead was refused.

**Fix.** The position is stored with the source's system identifier and the newest applied commit. A log that ends too early is refused. That misses a log which has grown past the position again, so a slot that is behind must send that commit again, and no other.

**Cost.** After a restart of the source, one transaction may be sent twice. A source that goes back to between the stream's position and a newer copy's, and then outgrows both, is caught only by the comparison.

**Test.** `SubscriptionGapsTest`.
