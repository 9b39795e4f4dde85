# A dump with a NULL of a row type did not restore

Found by a model tester of the operator's tools.

**Showed.** `p t DEFAULT NULL` in a function, or `CASE` with no `ELSE` over a composite type in a view, was dumped with `NULL::t`. The restore refused that with `0A000`.

**Cause.** A stored tree cannot name a row type. Only the arguments of stored functions could go without their casts (`RowLiterals`).

**Fix.** `RowNulls` takes the cast off any other NULL, and binds the definition again. It keeps that form only if each such NULL gets the same type from its place. Otherwise the definition is refused as before.

**Cost.** Such a definition is bound twice as it is made.

**Test.** `FaithfulDumpsTest`.
