# A restore changed an interval's default and a view's overload (B223)

**Showed.** `interval day DEFAULT '30'` came back as 30 seconds. A view called an overload that was made after it.

**Cause.** A bare literal was shown and retyped without its column's fields. The exact form had no casts.

**Fix.** Both keep the fields. The exact form casts the arguments of an overloaded function.

**Cost.** Polymorphic and row arguments get no cast.

**Test.** `FaithfulDumpsTest` and `cases/kept-meanings.txt`.

Found by: a model tester of the operator's tools.
