# The steps in past.md undid the wrong DELETE (B225)

**Showed.** Rows that were deleted on purpose came back, and the lost ones did not. The steps failed for partitions and generated columns.

**Cause.** They looked only for the operation `delete`, and copied whole tables.

**Fix.** They take every operation that can delete, and name the columns.

**Cost.** The operator must still pick the commit if others followed it.

**Test.** `PastRightsTest` runs the page's commands.

Found by: a model tester of the operator's tools.
