# A parameter beside an array of a domain gets its base's type (open)

**Shows.** `v = $1` gives `42883` if `v` is an array of a domain over `varchar(3)`. And a parameter that breaks its domain's check gives no error if the statement meets no row.

**Cause.** `CommonTypes.forComparison` drops the domain, but keeps its modifier. A domain is checked where its value is used, whereas PostgreSQL checks it as it arrives.

**Tried.** Nothing yet.

**Test.** `cases/arrays-of-domains.txt`.

Found by: a model developer, comparing asyncpg's answers with PostgreSQL's.
