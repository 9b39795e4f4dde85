# A stable function ran out of turn, and names matched a variadic one

**Showed.** In `SELECT sly(), seen()`, the volatile `seen` missed what the stable `sly` had written by calling another function.
Also, `f(a => 2)` found a function with a variadic parameter, which PostgreSQL does not.

**Cause.** The planner computes volatile items where they stand and the others later, once if their arguments are constant.
The choice of an overload let a default fill in the variadic parameter.

**Fix.** Beside a volatile routine, a stable one is called for each row and in its turn. It still reads its caller's snapshot.
A call with names must mark its variadic argument. A view that already holds the shorter call goes on working.

**Test.** `cases/routine-calls.txt`.
