# Two kinds of copy were trusted without proof

What was left of B197 and B200, found by a model developer, by reading.

**How it showed.** The state was `following` while rows differed: after an upgrade from a release that had missed changes, and after the source went back to before a table's copy.

**Cause.** A copy without a stamp was given the present one. The stream's history ends at its own position, and a copy may be ahead of that.

**Fix.** Both are compared once. A copy notes when its server started, so only a restart of the source costs that comparison.

**Cost.** After the upgrade, following waits for one comparison of each copied table. One that is meant to differ stops the subscription. Tables with replica triggers, and those under `copy_data = false`, are left to the cutover's comparison.

**Test.** `SubscriptionGapsTest`.
