# Definitions could name the functions of a closed schema (B190)

**Showed.** A role without `USAGE` called them through a check, a parameter's default, an index or a trigger's condition.

**Cause.** The check of a command's names knew only types and relations.

**Fix.** `NamedSchemas` lists functions too, for every command and for a body that an index copies. `regproc` and `regprocedure` check the schema as `regclass` does.

**Cost.** A command that names a function with its schema asks the catalog once more.

**Test.** `cases/owners-code.txt`.

Found by: a model tester of rights in routines.
