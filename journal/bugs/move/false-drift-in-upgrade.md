# A rolling upgrade recorded a false drift report

Found by a model tester of the operator's tools.

**Showed.** A new proxy sent an upsert to an engine B of fd38b102. Its `42883` opened a report, which held the table back on A after the upgrade.

**Cause.** The statement needs a function that the old node lacks, and the witness check took that error for an answer.

**Fix.** The shape counts as beyond engine B, and is checked again when the builds change.

**Cost.** Such a write still moves its table to A meanwhile, as any that B cannot run does.

**Test.** `GuardTest.aFunctionThatEngineBLacksIsNoDrift`.

## Again, after a4f7e0ac

A model tester found it twice in two runs, with a new proxy and an old engine A. `GROUP BY CUBE (s COLLATE "C", s)` is now bound as in PostgreSQL, and an old engine A binds its text the old, wrong way.
A sample then blames engine B's rule for grand totals, and every `ROLLUP` stays on A until the report is released. No client gets a wrong answer from B.

**Fix.** A node of A now says with each sample whether it planned the text as the proxy did. If it did not, a mismatch is taken for unknown. So is one from a node that says nothing, until the cluster has version 7 and so no node of a4f7e0ac.

**Cost.** Samples of those statements find no drift until A's nodes are upgraded. Witness checks go on, and a verified table leaves such a statement to A.

**Test.** `OtherBuildOfATest`. No test runs a node of a4f7e0ac for this.
