# A cursor shows a renamed label by its old name (open)

**Shows.** A held cursor that was declared before `ALTER TYPE ... RENAME VALUE` gives the old text. PostgreSQL gives the new one.

**Not fixed.** The cause has not been traced, and no fix has been tried.

**Test.** The open case `cursor-keeps-label` in `cases/new-labels.txt`.
