# A retype left an index whose collations conflict

Found by a model tester of the fix for mixed collations.

**Showed.** `ALTER COLUMN b TYPE text COLLATE "POSIX"` passed under an index on `a || b`, where PostgreSQL gives `42P22`. A restore now refuses that index.

**Cause.** Only `CREATE INDEX` makes the new check.

**Fix.** A change of type makes it too, for each index that reads the column.

**Test.** `cases/collations.txt`, "a new type cannot leave an index without a collation".
