# A query with a function took advisory locks past its limit

Found by a model tester of locks. The form with `LATERAL` was a lead of a model tester of stored code.

**Showed.** `SELECT f(id) FROM t WHERE pg_try_advisory_xact_lock(id) ORDER BY id LIMIT 1` locked every key. A lateral call, or a stable one in the condition, also ran for every row.

**Cause.** Only a volatile routine's condition was tested above a sort by the key.

**Fix.** `CallOrder` moves such a sort below every condition with an effect or a routine, and below lateral items with effects.

**Test.** `cases/routine-differences.txt`, `cases/rows-reached.txt`.
