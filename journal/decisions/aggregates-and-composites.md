# Users' aggregates, and columns of composite types

**Problem.** Formance's ledger defines two aggregates and keeps running totals in a composite column. Those were its last first causes, and 58 more statements failed after them.
Neither rejected option below was built or measured.

**Aggregates.** Only a proxy can call a stored function. So an engine computes `array_agg` of the inputs, with the call's `DISTINCT`, `ORDER BY` and `FILTER`, and the proxy folds the array.
The kernel, the rewriter and B's grammar needed no change. The price is that a group must fit in memory.
An accumulator in the kernel that calls back would need none, but every row would still come to the proxy, and grouping would have to move there.

The first build printed a view's call without its `DISTINCT`, so a dump would have changed the view's meaning. Comparing `pg_get_viewdef` with PostgreSQL's found it.

**Composite columns.** A record in memory already carries its fields' names and types, and engines know no composite type. Stored values now do the same, so the only new format is one tag.
Keeping the fields in the column's type would be smaller, but every comparison of types, and B's text, would have to carry them.

Since a stored value cannot follow a rename, fields must be of built-in types, and tables' row types are refused. Three things broke at first:
`SET NOT NULL` took a record of NULLs for a NULL, a dump made a type after its user, and field names were lost on the way through the proxy. A tester found the last.
