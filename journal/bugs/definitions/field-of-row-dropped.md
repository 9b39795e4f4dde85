# A column that an expression read as a field could be dropped (B229)

**Showed.** Every insert into the table with the check then gave `42703`.

**Cause.** A drop looked for no `FieldId`.

**Fix.** It looks in the table itself, and in whatever calls a routine of its row type.

**Cost.** None.

**Test.** `cases/kept-meanings.txt`.

Found by: a model tester of the operator's tools.
