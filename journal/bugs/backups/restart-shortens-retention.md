# A stop and a start set a backup's retention back to 7 days

**Showed.** By reading. Without `--retention`, the new order would have expired a longer history.

**Cause.** Only the order held the retention, and `--stop` drops it.

**Fix.** Each run notes the retention in the destination, and a new order takes that by default.

**Cost.** None. A destination that only the last release has written has no note.

**Test.** `ContinuousBackupTest.aBackupThatIsStartedAgainKeepsItsRetention`.

Found by: a model tester of the operator's tools.
