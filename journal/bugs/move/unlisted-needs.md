# `needs_engine_a` missed advisory locks and new tables

B233, found by model testers of restarts and of applications.

**How it showed.** The list was empty. Once A was stopped, a rival got a held lock, and open jobs got `40001`.

**Cause.** The locks' table was left out of the list, and only its proxy knows of an uncommitted table.

**Fix.** The controller asks each proxy. It moves the cluster's own tables to B before it answers, and lists any that stay.

**Cost.** Two requests to each proxy in place of one. A proxy of the last release is listed as a silent node.

**Test.** `MoveReportsTest`.
