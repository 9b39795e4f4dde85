# A catalog's token and a subscription's password showed in errors and views (B307)

Found by a model tester of rights.

**Showed.** A catalog that quoted the token in its refusal had it printed in `turntable.adopted` and the log. A slip of quotes in `CREATE SUBSCRIPTION` had the parser quote the password, and a misspelt keyword left it in `pg_stat_activity`.

**Cause.** Iceberg's client passed on the server's words, and also logged them. The parser quoted any token, and `Session` cut a text only at two words.

**Fix.** A catalog's failure is told by its kind alone, and that client's log is off. Removing the token from the words was rejected: the client also gets tokens that we never see.
`SecretText` says where a connection string may begin, for both the parser and `Session`: after a URI's scheme, or at the first quote of a statement about a subscription.

**Cost.** An operator must look in the catalog's own log for its words. A syntax error after that point has a position, but quotes nothing.

**Test.** `CatalogErrorsTest`, `SubscriptionErrorsTest.aSlipInTheStatementShowsNoPassword`.
