# A parameter did not take, or keep to, its domain

Found by a model developer, comparing asyncpg's answers with PostgreSQL's.

**Showed.** `v = $1` gave `42883` if `v` is an array of a domain over `varchar(3)`. A parameter that broke its domain's check gave no error if the statement met no row.

**Cause.** `CommonTypes.forComparison` dropped the domain, but kept its modifier. A domain was checked only where its value was used.

**Fix.** An untyped operand takes the array's own type, and Bind tests each parameter of a domain.

**Test.** `cases/arrays-of-domains.txt`, which failed before, and `MessagesTest.parametersOfDomains`.
