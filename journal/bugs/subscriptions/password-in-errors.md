# A malformed connection string put the password on the console

B257, found by a model tester of the console.

**How it showed.** With `connect_timeout= password=secret`, the subscription's error quoted `password=secret`.

**Cause.** libpq skips space after the sign, so an empty value takes the next pair for its own. We did the same, and passed the value to the driver, which quotes it. So does the source, for a role or a database that it lacks. Our own refusal of an option quoted its name, which can be the tail of an unquoted password.

**Fix.** `ConnectionOptions` follows libpq's grammar, and the proxy now checks it in `CREATE` and `ALTER`, as PostgreSQL does. Only names from libpq's own list are ever repeated. A failure to connect is worded here, from its SQLSTATE.
Blanking the values out of the driver's message was rejected: the source cuts a name at 63 bytes, and a value such as `a` would garble the rest.

**Cost.** The source's own words about a refused login are only in its log.

**Test.** `SubscriptionErrorsTest`, which also compares 600 generated strings with PostgreSQL.
