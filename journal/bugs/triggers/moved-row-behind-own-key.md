# A write with a trigger or a function missed a row whose old key it had reused

Found by the replay of the cases with a trigger.

**Showed.** An update changed 69,999 rows of 70,000. Another transaction had given one row a new key, and an earlier lot of the update had taken the old one.

**Cause.** The writer took any own write at that key for a change to the row itself, and passed over it.

**Fix.** If the row at the key is another one, and another transaction has changed the wanted row, the writer follows it.

**Cost.** One look at the commits since the snapshot for each such row.

**Test.** `cases/other-paths.txt`.
