# Naming a row type locked its table

Found by a model tester of the fixes.

**Showed.** A role with no right on a table held up its `ADD COLUMN`, and the readers behind that, by an open transaction that had cast to its row type.

**Cause.** A cast notes a need of `USAGE` on the type, and `RelationLocks` took any need for a use of the table.

**A failed try** (276d72ae4) let that need take no lock. A model tester of the latest fixes then dropped a column beside a loop over such rows: their fields shifted, and 12 of 20 payments were committed with a wrong amount. The lock is back.

**Open.** `row-variable-shifts` is the same shift in a variable that no cast has made, and e0207af34 has it too. A value would have to carry its row type's version.
`definition-holds-row-type` is the wait itself. If a statement that stores such a cast in a view took no lock, the view could commit during an `ALTER` that has already rewritten the others, and keep the old fields.

**Cost.** None.

**Test.** `cases/row-makers.txt`.
