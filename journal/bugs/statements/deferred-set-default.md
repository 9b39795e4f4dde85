# A deferred `SET DEFAULT` key failed too early

Found by a model tester of SQL, with random statements.

**Showed.** A `DELETE` of the default's parent and of others got `23503`. PostgreSQL leaves the children of the later rows to their deferred check, so the transaction can make the parent again.

**Cause.** All children were reset first, and then each old key was searched for children.

**Fix.** While such a key is deferred, each parent row gets its action and its search in turn.

**Failed try.** With no limit, a delete of 20,000 parents took over 25 seconds in place of 1.5, as a model tester found.

**Open** (`details-by-path`): a statement with over 100 parents still gets the early `23503`.

**Cost.** Two statements for each deleted or changed parent under such a key.

**Test.** `cases/other-paths.txt`.
