# A rolling upgrade recorded a false drift report

Found by a model tester of the operator's tools.

**Showed.** A new proxy sent an upsert to an engine B of fd38b102. Its `42883` opened a report, which held the table back on A after the upgrade.

**Cause.** The statement needs a function that the old node lacks, and the witness check took that error for an answer.

**Fix.** The shape counts as beyond engine B, and is checked again when the builds change.

**Cost.** Such a write still moves its table to A meanwhile, as any that B cannot run does.

**Test.** `GuardTest.aFunctionThatEngineBLacksIsNoDrift`.
