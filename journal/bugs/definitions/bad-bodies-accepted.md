# CREATE FUNCTION accepted PL/pgSQL that PostgreSQL refuses

The forms were found by changing one token in each of 5,400 function bodies and creating them on both servers, and by listing what PostgreSQL checks as it compiles.

- A reserved word as the name of a variable or a label, a cursor's parameter named twice, and `FETCH PRIOR c` without `FROM`.
- A `%TYPE` of nothing, and any unknown type in a polymorphic function. Types were checked without the blocks' scopes, so these had been left out.
- A record among several targets, and a cursor that is no `refcursor`.

`VariableCheck` now walks the body with its scopes. **Test.** `cases/plpgsql.txt`.

Found by a developer.
