# `RETURN r.x` gave 42P01 for a parameter that is a row

Found by a model tester of the operator's tools, as a lead.

**Cause.** A body that is no string took every qualifier for a table.

**Fix.** It means the parameter, unless the body also has a table, alias or function of that name. There, `(r).x` is still needed.

**Test.** `cases/stored-names.txt`.
