# The commit of a schema's new name got `XX000` if a composite type existed

Found by a model tester of transactions.

**Showed.** It took any other session's definition between `ALTER SCHEMA ... RENAME` and its `COMMIT`, even a temporary table.

**Cause.** `LateDependents` looked in every type for the schema's former name, and took each for an enum or a domain.

**Fix.** It leaves composite types out. So do `TypeChanges`, where a renamed composite type gave `XX000` to an open transaction that followed a domain, and `OlderNamespace`, which `OlderNamespaceTest` covers.

**Test.** `cases/kept-meanings.txt` and `cases/definitions-side-by-side.txt`.
