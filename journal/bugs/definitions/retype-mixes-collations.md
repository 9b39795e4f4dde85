# A retype left an index whose collations conflict

Found by a model tester of the fix for mixed collations.

**Showed.** `ALTER COLUMN b TYPE text COLLATE "POSIX"` passed under an index on `a || b`, where PostgreSQL gives `42P22`. A restore now refuses that index.

**Cause.** Only `CREATE INDEX` makes the new check.

**Open,** with no test. No fix was tried.
