# A row that moved to another partition fired no triggers

**Showed.** A partitioned table had row triggers for `INSERT` and `DELETE`, and none for `UPDATE`. An update of its partition key left no audit rows.

**Cause.** The binder sent a write straight to its writer unless the table had a trigger for that write's own event. Every test of moving rows also had one for `UPDATE`.

**Fix.** An update counts as a delete and an insert if it sets a column that may be in a partition key. That is told from the unique keys.

**Test.** The last case of `cases/triggers.txt`. Random scripts of triggers, partitions, foreign keys and savepoints found it, in 2 of 47.
