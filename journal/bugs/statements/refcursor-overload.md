# A cursor called the overload for text

B177. Found by a model tester of applications.

**Showed.** A portal's name was stored as a payee, and a literal got `42725`.

**Cause.** `refcursor` is `text` with a modifier, which the choice of overloads dropped.

**Fix.** The choice keeps the two apart where both fit.

**Cost.** None.

**Test.** `cases/routine-rows.txt`.
