# In mixed versions, a check that rows break could become valid

Found by: a model tester of upgrades.

**Showed.** A new proxy added a `NOT VALID` check, and one of fd38b102 validated it over a bad row. The table's dump then did not restore.

**Cause.** That release tests the rows only when the check is added. [This one had stopped doing so](../definitions/unvalidated-check-ran.md) with no new cluster version, so `upgrade finalize` did not shut the old one out either.

**Fix.** This release knows version 6. Until that is in force, such a check tests the rows at once, and gives `0A000` if any breaks it, as in fd38b102.

**Cost.** The upgrade needs `upgrade finalize`. After that, or on a cluster that this release made, fd38b102 cannot run.

**Test.** `UnfinalizedChecksTest`, which failed before.
