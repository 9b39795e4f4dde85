# A variable in `ON CONFLICT (...)` was taken for the column

**Showed.** In PL/pgSQL, `ON CONFLICT (id)` was accepted beside a parameter `id`. PostgreSQL gives `42702`, so such a function worked only here.

**Cause.** A bare name in that list was looked up as an assignment's target is. PostgreSQL binds it as an expression.

**Fix.** `ConflictBinder` asks `VariableUses`, as any expression does. A name that means the variable matches no index, which is `42P10`.

**Test.** `cases/small-statements.txt`, with views, writes in `WITH` and each `#variable_conflict`.
