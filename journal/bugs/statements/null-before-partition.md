# A NULL key without a partition got 23502

Found by a model tester of pieces, as a lead.

**Showed.** PostgreSQL gives `23514`.

**Cause.** The writer looked for nulls first.

**Fix.** It asks whether a row with a forbidden NULL has a partition before it reports that.

**Cost.** None.

**Test.** `cases/other-paths.txt`.
