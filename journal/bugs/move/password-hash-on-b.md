# Saving a password on engine B got 40001 (B236)

Found by model testers of the engines and of rights.

**Cause.** The witness check hashed in every round, on the proxy and on B, and went on after its client had left.

**Fix.** The check runs the statement with a cheap expression in the place of `crypt`, which is the same code on both engines. Stopping those rounds instead would have left the rest of the statement unchecked.
A lower cost inside the function would have shown as drift beside nodes of the release before.

**Test.** `CostlyChecksTest.aPasswordIsSavedAtTheFirstTry`, which failed before.
