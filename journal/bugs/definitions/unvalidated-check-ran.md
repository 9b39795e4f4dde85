# A `NOT VALID` check ran at once, and never when it was validated

Found by a model tester of rights, as a lead.

**Showed.** `ADD CHECK (f(v)) NOT VALID` called `f` for every row, and kept what it wrote. `VALIDATE CONSTRAINT` passed rows that a check's function had come to reject.

**Cause.** A shortcut tested the rows when the check was added, so that validating it only changed a mark.

**Fix.** The shortcut is gone. The rows are tested by `VALIDATE`, beside other writers, and a change of type tests only valid checks.

**Cost.** `VALIDATE` in fd38b102 tests nothing, so rows may break such a check only once the upgrade is finalised.

**Test.** `cases/unvalidated-checks.txt`. Four of its five cases failed before.
