# `EXPLAIN ANALYZE` counted rows that its role may not see (B304)

Found by a model tester of rights.

**Showed.** Thirty statements gave a hidden salary: by the pages that a scan below a barrier view skipped, or by the steps of a definer's query.

**Cause.** One profile took in all that the session ran meanwhile.

**Fix.** Routines, and the checks and actions of foreign keys, run with no profile, as PostgreSQL shows no nested statement. A statement on a barrier view shows steps, indexes and the choice of a Spark cluster only to a role that may read all its tables.
Hiding only the steps below the barrier was rejected, since the order of joins and the sizes of batches above it follow from the hidden rows too. A table's version shows only to a role that may read it.

**Cost.** `EXPLAIN ANALYZE` of a function's call no longer shows the function's queries.

**Test.** `HiddenRowsTest.noPlanTellsOfAHiddenRow`.
