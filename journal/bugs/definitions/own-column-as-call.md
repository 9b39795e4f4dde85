# A check that read its column as a call tested another after a drop

Found by a model tester of the operator's tools.

**Showed.** Under `CHECK (amount(pay) > 0)`, dropping an earlier column let a negative amount be stored. Dropping `amount` left the check, and a dump then restored without the table.

**Cause.** `name(row)` was always stored as a field of a row. A definition's own row has no relation, so the field was known by its place, which a drop shifts.

**Fix.** On the definition's own row it is stored as the column, like `(pay).amount`. A check that was stored before stays as it is, so the changelog says to make it again.

**Test.** `cases/kept-meanings.txt`.
