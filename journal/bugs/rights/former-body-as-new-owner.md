# A former body ran as the function's new owner (B192)

**Showed.** An open cursor ran a replaced body as the administrator who had taken the function over.

**Cause.** The body came from the plan, and the owner from the present entry.

**Fix.** A definer's call takes both from the present entry. A change between those two readings gives `40001`.

**Cost.** One comparison for each such call.

**Test.** `cases/owners-code.txt`.

Found by: a model tester of rights in routines.
