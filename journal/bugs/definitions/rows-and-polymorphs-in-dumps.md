# A restored definition called another overload, in two more ways

Found by a model tester of the fix for B223.

**Showed.** `f('(100,EUR)')` on a composite type, and `f(1, 1.5)` on `anycompatible`, called overloads that had been made later.

**Cause.** Neither kind of argument was shown with a cast.

**Fix.** A row's literal is shown with its type, which a definition may now name in that place (`RowLiterals`). Polymorphic parameters are resolved as a call is shown.

That was not enough for a definition that has only its exact form, as with a named argument, since that is shown without working types out. So new definitions also store these casts. An older one of that form must be made again.

**Test.** `FaithfulDumpsTest`.
