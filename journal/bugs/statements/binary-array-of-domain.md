# A binary array of a domain or an enum got 42804

**Showed.** asyncpg could not send an array of a domain, as a parameter or in `COPY`. A binary file of another server's enums did not load.

**Cause.** The elements' type id had to be the column's own. Drivers send a domain's base, and an enum's id differs between servers. PostgreSQL compares the ids only if both types are built in.

**Fix.** So does `ArrayCodec`. Each element is still read and checked by the column's type.

**Cost.** None.

**Test.** `BinaryArraysTest`.

Found by: a model tester of clients.
