# Naming a row type locked its table

Found by a model tester of the fixes.

**Showed.** A role with no right on a table held up its `ADD COLUMN`, and the readers behind that, by an open transaction that had cast to its row type.

**Cause.** A cast notes a need of `USAGE` on the type, and `RelationLocks` took any need for a use of the table.

**Fix.** That need takes no lock.

**Open.** `definition-holds-row-type`: a statement that stores such a cast in a view still locks the table. Without that, the view could commit during an `ALTER` that has already rewritten the others, and keep the old fields.

**Cost.** None.

**Test.** `cases/row-makers.txt`.
