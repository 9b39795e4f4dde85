# Comparing two records gave away a barrier view's hidden values

Found by a model tester of the fixes.

**Showed.** `CASE WHEN salary > guess THEN a END = b`, for rows of unlike types, got `42804` only if a hidden row passed the guess.

**Cause.** `Barriers` judged calls and subqueries, and trusted every other node.

**Fix.** Each kind of node, and each kind of type that is compared, is listed in a switch with no default. Records and their arrays are not among the safe ones.

**Cost.** A write through a barrier view whose condition compares records gets `0A000`.

**Test.** `HiddenRowsTest.noErrorComesFromAHiddenRow`.
