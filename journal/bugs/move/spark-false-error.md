# Over ten million rows, a client got an error that only Spark meets

Found by the review that made the list of known bugs, in the manual.

**Showed.** A subquery under a `CASE` gave `22012` for a row that the `CASE` skips.

**Cause.** Such errors were confirmed on one node only for smaller tables.

**Fix.** Every error that a statement's rows can cause is confirmed, at any size. The cost is that a statement which rightly fails can take as long as on one node.

**Test.** `SparkClusterTest.anErrorThatOnlySparkMeetsIsNoAnswerAtAnySize`, which failed before.
