# A volatile `LATERAL` subquery ran once for all rows

Found by a model tester of clients.

**Showed.** `FROM orders o, LATERAL (SELECT nextval('no'), o.amount * 0.03) x` stored one invoice number in every row, on both engines. Of 42 such forms, 18 differed from PostgreSQL on A and 20 on B.

**Cause.** `Normalizer` moved the outer column out of the subquery, or put a constant in its place, and then found nothing that tied the subquery to its row.

**Fix.** `Correlations` goes by the subquery as it was written. A constant stays a column if a volatile subquery names it, unless PostgreSQL folds it too.

**Cost.** One row of `VALUES` with a volatile value beside an outer column is a blocker of engine B, whose text cannot tell it from a select list.

**Left.** An uncorrelated volatile subquery under a lateral filter runs for each row here. PostgreSQL's plan ran it once, and another plan would not.

**Test.** `cases/lateral-calls.txt`. Its statements were seen to differ on a cluster before the fix.
