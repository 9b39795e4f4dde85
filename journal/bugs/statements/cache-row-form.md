# The result cache mixed up a function's rows and a client's

B153. Found by a model reviewer of the design.

**Showed.** Two plain queries ended a proxy, or hung a client.

**Cause.** The key was a copy of some of `Invocation`'s fields, without the rows' form. Early reads had a second copy.

**Fix.** Both use `Invocation.Question`, which holds the parameters as bytes.

**Cost.** Parameters are encoded once more for each look-up, and a query that calls a stored function is never cached. Not measured.

**Test.** `WholeRequestsTest`.
