# A foreign key's action had no depth, and undid its triggers' settings

B178 and part of B179. Found by a model tester of stored code, and a model's review of the design.

**Showed.** `WHEN (pg_trigger_depth() = 0)` fired for cascades, and a setting made under one was lost.

**Cause.** The action ran at its statement's depth, and restored the settings afterwards.

**Fix.** It runs one level deeper, and changes only the role.

**Cost.** None.

**Test.** `cases/routine-values.txt`.
