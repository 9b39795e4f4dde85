# A parsed body found its functions again by name (B187)

**Showed.** A caller's `lower(varchar)` ran inside a `SECURITY DEFINER` function, and a later overload changed a stored result. Schema changes tested and filled rows with such functions too.

**Cause.** The tree is printed as text for engine A. That text had bare names for built-in functions, and no way to say which overload it meant.

**Fix.** Generated text names `pg_catalog`, and puts a stored function's id where a database's name would stand. An engine of fd38b102 passes over that part, so a mixed cluster goes on working. In `FROM`, `unnest` of several arrays is always the built-in one, as in PostgreSQL.

**Failed try.** `FROM` does not take a function's name of three parts, so there the call is written in `ROWS FROM`.

**Cost.** Such statements are longer in `turntable.statements`.

**Test.** `cases/bound-calls.txt`.

Found by: a model tester of the operator's tools.
