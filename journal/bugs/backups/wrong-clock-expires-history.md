# A clock that was ahead for a minute deleted a backup's history

**Showed.** A machine booted with its clock a month ahead. Within 80 s all before the last base was deleted, under a retention of 7 days.

**Cause.** Expiry went by the head's time, which is the catalog's wall clock.

**Fix.** A base must also be old by steady clocks. The cluster's own clean-up counts from its process's start, but a week is longer than many controllers live. So each run adds the time that it has worked to a file in the destination.
Capping the time between two bases would need no file, but each jump of the clock would still cost up to that cap, and an idle cluster's bases share one time.

**Cost.** History is kept longer: by the time in which no run worked, by up to an hour for each run, and once by a whole retention after the upgrade.

**Test.** `RecoveryTest.onlyTimeThatRunsHaveCountedExpiresABase`.

Found by: a model tester of backups.
