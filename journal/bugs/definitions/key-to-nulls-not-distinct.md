# A key with NULLS NOT DISTINCT was said not to exist (B254)

Found by the review that made the list of promises.

**Showed.** A foreign key to it gave `42830`. PostgreSQL makes the key.

**Cause.** Such a key is held as a computed one, which no foreign key can use. That never worked.

**Fix.** It gives `0A000`.

**Test.** `RefusedFormsTest`.
