# A view with a column of rows could not be replaced after a rename

Found by a model tester of the operator's tools, as a lead.

**Showed.** `CREATE OR REPLACE VIEW` gave `42P16` once the rows' table had a new name.

**Cause.** The columns' types were compared with the table's old name in them.

**Fix.** They are compared by its id.

**Test.** `cases/stored-names.txt`.
