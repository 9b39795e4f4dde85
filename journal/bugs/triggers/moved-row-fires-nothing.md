# A row that moved to another partition fired no triggers

B164. Found by a model tester of stored code.

**Showed.** A partitioned table with triggers for `INSERT` and `DELETE`, and none for `UPDATE`, got no audit rows for a move.

**Cause.** A write went straight to its writer unless the table had a trigger for the write's own event.

**Fix.** A partitioned table with any trigger counts as having one for `UPDATE`. The proxy says so in the relation that it sends, so engines of either release bind the same plan. An earlier fix in the binder did not have that property.

**Cost.** Every update of such a table passes its rows through the proxy.

**Test.** `cases/waiting-rows.txt`.
