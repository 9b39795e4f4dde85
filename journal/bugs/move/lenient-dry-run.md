# The dry run passed what no call can run, and failed jobs with temporary tables

B239, found by a model tester of applications, and part of the known issue `tools-mislead`.

**How it showed.** Routines that got `0A000` at every call were `passed` or `blocked`. A job's statements on its own temporary table failed the dry run.

**Cause.** The check only planned, and the executor had refusals of its own. Each logged statement was tried alone.

**Fix.** Both ask `Refusals`, or call the same check. A statement of a log is tried after those that made its relations, on a private copy of the definitions.

**Cost.** A write that calls a function which only a proxy has is refused even if no row would reach the call. Refusals that depend on values or on earlier statements, such as a backward fetch, are not foreseen.

**Test.** `MoveReportsTest` compares the check with a real call for 32 forms. `DryRunTest` has the job.
