# A routine's `SET` clause was ignored, or applied as the caller (B310)

Found by a model tester of rights.

**Showed.** A new function with `SET search_path = app` got `42P01` for a table there. A definer trigger with an administrator's setting gave `42501` to two inserts in one `WITH`.

**Cause.** `BodyReader` checked a new body without its settings, and read an old one with its settings but without its owner's role.

**Fix.** It checks under the settings, and reads a definer as its owner.

**Cost.** None.

**Test.** `cases/definers.txt`.
