# `ATTACH PARTITION` ended a table's verification

Found by a model tester of the move.

**Showed.** After a verified table was attached, its next query gave B's wrong sum, with no notice. `DETACH` did the same to a partition of a verified table.

**Cause.** Verification goes by a stored table's id, and both commands move rows to another stored table. No other command does.

**Fix.** The command stages a change that verifies the other table too, and gives a notice. Later statements of its transaction go by that staged record.
Changing the record at once was rejected, since a rollback or a dry run would then have left a table verified.

**Cost.** A whole partitioned table is verified for one partition's sake. If the quarantine changes before such a transaction commits, that gets `40001`.

**Test.** `VerifiedPartitionsTest`.
