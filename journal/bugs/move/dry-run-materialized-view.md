# The dry run passed a materialized view that cannot be filled

Found by a model developer.

**Showed.** `check_statement` passed a materialized view whose query takes an advisory lock or reads a system view. Creating it gives `0A000`.

**Cause.** Its query was checked as a read, but runs as a write.

**Fix.** `EngineWork` asks for a write's refusals.

**Test.** `MoveReportsTest.theChecksRefuseExactlyWhatACallDoes`, which failed before.
