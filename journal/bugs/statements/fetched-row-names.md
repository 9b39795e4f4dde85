# A fetched row lost its fields' names

B175. Found by a model tester of applications.

**Showed.** `to_jsonb` stored `f1` and `f2`. A row with an enum got `22P03`, also as a binary parameter.

**Cause.** Rows reached a routine in the client's binary form, which has no names, and whose reader knew only built-in types.

**Fix.** Routines get values on every path. A binary parameter is read with its row type's fields.

**Cost.** None.

**Test.** `cases/routine-values.txt`, `cases/routine-rows.txt`.
