# A refused DISCARD ALL had dropped the prepared statements

Found by a model tester of the core.

**Showed.** With the catalog out of reach, `DISCARD ALL` got `40001`, but prepared statements and held cursors were gone.

**Cause.** It reset the session's user last, and that asks the catalog.

**Fix.** The settings are reset first. A rollback undoes that.

**Test.** `RefusedDiscardTest`, which got `26000` before.
