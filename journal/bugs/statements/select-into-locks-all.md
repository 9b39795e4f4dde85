# SELECT INTO took an advisory lock for every row

B173. Found by a model tester of others' bug reports.

**Showed.** One worker locked all the jobs.

**Cause.** The proxy computed a whole batch before the first row was taken.

**Fix.** A query with an advisory lock is planned to run row by row.

**Cost.** Such a query over many rows is slower.

**Test.** `cases/routine-values.txt`.
