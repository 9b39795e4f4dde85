# A grouping key with a literal in a subquery gave wrong rows

Found by a model tester of clients.

**Showed.** Under `ROLLUP`, a subtotal had the key's value in place of NULL.

**Cause.** The literal became one parameter in the key and another in the select list, so the two no longer matched.

**Fix.** A statement that would have a literal lifted inside `GROUP BY`, `ORDER BY`, `PARTITION BY` or `DISTINCT ON` is planned as written. A `FILTER`'s literals stay in the text too, since a model tester of this fix found a key there.

**Cost.** Such statements share no plan across literals.

**Test.** `cases/keys-with-subqueries.txt`.
