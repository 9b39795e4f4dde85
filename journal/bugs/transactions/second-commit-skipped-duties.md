# A lone statement's commit skipped what its routines had put off

B158. Found by a model reviewer of the design.

**Showed.** `ON COMMIT DROP` tables survived, new labels stayed unusable, a held cursor failed after the commit, and `CREATE INDEX CONCURRENTLY` failed beside an event trigger.

**Cause.** Statements that commit by themselves each repeated only some of a commit's duties.

**Fix.** One that has entered a routine leaves its commit to the end of the transaction. An index statement cannot, and calls the same `prepareCommit`.

**Cost.** None.

**Test.** `cases/shortcuts.txt`.
