# Rights differed from PostgreSQL's in several small ways (B196)

**Showed.** `RESET ALL` made a local role last. Row types needed no `USAGE`, a trigger no right on partitions, and an index no `EXECUTE`. A definer failed under an imported snapshot. A parsed body needed `USAGE` on what it named.

**Cause.** Each check was missing, or was applied to a text that no user had written.

**Fix.** Each now follows PostgreSQL. Indexes have [a file of their own](index-execute.md).

**Cost.** None.

**Test.** `cases/owners-code.txt` and `PastRightsTest`.

Found by: a model tester of rights in routines.
