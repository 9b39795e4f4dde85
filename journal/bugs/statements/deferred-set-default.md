# A deferred `SET DEFAULT` key failed too early

Found by a model tester of SQL, with random statements.

**Showed.** A `DELETE` of the default's parent and of others got `23503`. PostgreSQL leaves the children of the later rows to their deferred check, so the transaction can make the parent again.

**Cause.** All children were reset first, and then each old key was searched for children.

**Fix.** While such a key is deferred, each parent row gets its action and its search in turn.

**Failed try.** With no limit, a delete of 20,000 parents took over 25 seconds in place of 1.5, as a model tester found.

Past 100 parents, halving finds the first that has children, and only those around it go in turn. From then on a child has the default, so the order no longer matters, unless the default differs between children.

**Cost.** Two statements for each deleted or changed parent under such a key.

**Test.** `cases/other-paths.txt`.
