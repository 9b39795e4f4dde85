# `FETCH BACKWARD 0` passed on a `NO SCROLL` cursor

**Found by** a model tester of the small fixes. PostgreSQL gives `55000`. After the cursor's end this was new: the fix for moves that lead nowhere treated every count of 0 alike.

**Cure.** The backward form is refused first.

**Test.** "a cursor that only goes forward takes the moves that lead nowhere" in `small-differences.txt` failed with the two new lines.

**Left.** The same tester found that `COPY ... FREEZE` into a partition gets `55000` after a `TRUNCATE` of its root, where PostgreSQL loads the rows. That has no fix and no test.
