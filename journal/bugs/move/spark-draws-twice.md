# Spark drew a volatile value twice (B231)

Found by a model tester of the Spark cluster. The forms in a node, with a volatile condition and with ties were found while fixing it.

**Showed.** A correlated subquery over `random()` gave NULL for every row, which was stored. `WHERE draw = (SELECT max(draw) FROM tickets)` found no row.

**Cause.** Spark joins a correlated subquery's outer rows with a second copy of them. The copy draws again, or picks other rows among ties. On a cluster, each reader of a `WITH` query may also get its own plan.

**Fix.** `UnequalCopies` reads Spark's optimized plan. It makes a blocker if a volatile call is there twice, or if rows that depend on ties are copied. Judging the text instead would have refused the subqueries that only test for equality, which Spark runs rightly.
The cluster refuses every volatile `WITH` query with several readers, since nothing shows beforehand whether it will be shared. The cost is that such statements run on one node.

**Test.** The last lines of `large-statements.sql`, in `GeneratedOnSparkTest`. Five gave wrong rows before, in a node, on a cluster or both.
