# A retype made a check or an index call another function

Found by a model tester of the fix for B224.

**Showed.** After `ALTER COLUMN ... TYPE`, a unique index took a duplicate, and checks took rows that they had forbidden.

**Cause.** That fix chose every stored function anew by its bare name. A built-in function of that name then won. And a call with named or variadic arguments had no casts to hold it to its overload.

**Fix.** A call keeps its function unless its arguments get other types. Implicit casts are stated first, also where the expression has only its exact form. One method says whether a name needs its schema.

**Test.** `cases/kept-meanings.txt`.
