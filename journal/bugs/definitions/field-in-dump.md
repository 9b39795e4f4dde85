# A dump keeps a field's old name

**Showed.** One view has a table's whole row as a column, and a second reads a field of it. After that column is renamed, the second still answers rightly, but is dumped with the old name.
If another column has taken that name, the restored view reads that one.

**Cause.** Not traced. Such a view is [dumped as written](../../../docs/sql/differences.md), and only the names of the relations that it reads itself are brought up to date.

**Open,** as `field-in-dump`. It was found too late for any attempt.

**Test.** `cases/renames-and-old-uses.txt`.

Found by: the tester of the fixes.
