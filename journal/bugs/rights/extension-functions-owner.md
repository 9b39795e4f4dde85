# The role that created an extension could replace its functions (B193)

**Showed.** Its code then ran under other roles' defaults.

**Cause.** The functions belonged to the current role.

**Fix.** For an ordinary role's extension they belong to the oldest administrator. Existing ones keep their owners, and the changelog says how to find them.

**Cost.** That administrator cannot be dropped until they are reassigned.

**Test.** `cases/owners-code.txt`.

Found by: a model tester of rights in routines.
