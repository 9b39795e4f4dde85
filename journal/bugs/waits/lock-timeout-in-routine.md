# A routine's lock_timeout was ignored

B182. Found by a model tester of stored code, and a model's review of the design.

**Showed.** A migration in `DO` waited without limit, and a deadlock of a function's advisory lock was not found.

**Cause.** Its statements kept the terms that the client's statement began with.

**Fix.** Each takes the time-out and the owner of advisory locks anew.

**Cost.** None measured.

**Test.** `cases/routine-values.txt`.
