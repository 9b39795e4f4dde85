# A fetched row lost its fields' names

B175. Found by a model tester of applications.

**Showed.** `to_jsonb` stored `f1` and `f2`.

**Cause.** The row passes through the binary form, which has no names.

**Fix.** A row of a named type gets its type's names as it is decoded. Plain records, and rows with an enum, are still open.

**Cost.** None measured.

**Test.** `cases/routine-values.txt`.
