# What an extension lacks here was said not to exist

**Showed.** With `pg_trgm`, `name % 'x'` gave `42883`. So did `pgp_sym_encrypt_bytea` with `pgcrypto`. What is not supported must give `0A000`.

**Cause.** An extension made only its common functions, and no operator.

**Fix.** `ExtensionOperators` refuses the ten operators if `pg_trgm` is on the search path. `pgcrypto` makes 14 more functions and `pg_trgm` ten, which are refused when called.

**Left.** An extension that an earlier release made keeps its shorter list. `pgp_armor_headers` and `unaccent` with a dictionary still give `42883`.

**Test.** `RefusedFormsTest` and `cases/extension-operators.txt`.

Found by: the review that made the list of known bugs.
