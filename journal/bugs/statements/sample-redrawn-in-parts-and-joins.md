# A sample was still drawn for each outer row, beside a stored function or a lateral item

Found by a model tester of the fixes, who also saw that `GROUP BY` a sampled table's primary key got `42803`.

**Showed.** Each sampled merchant had 4 to 16 of its 20 payments.

**Cause.** With a stored function, the shared table went to an engine whole, as a part that is run anew for each scan. A volatile `WITH` query went the same way. And a join that holds a lateral item runs as a whole for each earlier row, which `Scope.mayRunAgain` did not know. A sample is a subquery, and so had no key.

**Fix.** `PlanCutter` keeps the rows of such a part in the proxy, where it may be read again. The parts themselves are as before, since an engine of an earlier release must work out the same ones. The binder counts such joins, and notes a sample's key.

**Cost.** Those rows are kept for the length of the statement.

**Test.** `cases/dashboards.txt`.
