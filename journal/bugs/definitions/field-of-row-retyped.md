# A column that an expression read as a field could get any type (B229)

**Showed.** After `ALTER TABLE s ALTER b TYPE text`, every insert into a table with `CHECK (x > (g()).b)` gave `42883`. With a type that suited, rows that now broke the check stayed. A domain's default did not stop a drop of the column.

**Cause.** Only [a drop](field-of-row-dropped.md) looked for such readers, and not in domains.

**Fix.** Both ask `FieldReaders`. A retype binds each check again and tests its table's rows. Any other reader gives `0A000`, as in PostgreSQL.

**Cost.** The retype locks and reads the tables of those checks.

**Test.** `cases/fields-of-retyped-rows.txt`.

Found by: a model tester of the operator's tools.
