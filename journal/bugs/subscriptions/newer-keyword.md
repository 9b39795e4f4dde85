# A column named `system_user` was copied as null

B203, found by a model tester who retold public bug reports.

**How it showed.** PostgreSQL 16 and later read the bare word as a function. The comparison did the same, and said "same".

**Cause.** Names were quoted by the keywords of PostgreSQL 15.

**Fix.** Every name of a column, table, sequence or database that goes to a source is quoted.

**Cost.** None.

**Test.** `SubscriptionGapsTest`, which reads the source's log. The first case was run again on 18.6.
