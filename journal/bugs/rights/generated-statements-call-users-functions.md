# Generated statements called the caller's functions (B188)

**Showed.** A role's own `unnest` ran in a cascade as the child's owner, and left orphans. Its `concat_ws` let a key be added over an orphan.

**Cause.** The texts had bare names.

**Fix.** They name `pg_catalog`, as does the `count` of the search for duplicates.

**Cost.** None.

**Test.** `cases/bound-calls.txt`.

Found by: a model tester of rights in routines.
