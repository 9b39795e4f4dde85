# An unclosed quote still showed a subscription's password

Found by a model tester of the fixes.

**Showed.** After `CREATE /** c */ SUBSCRIPTION` or `CREATE OR REPLACE SUBSCRIPTION`, the error quoted the whole connection string.

**Cause.** `SecretText` had to recognise all that stood between the two words.

**Fix.** The end of any comment, or `REPLACE`, will do before `SUBSCRIPTION`. So will `CONNECTION` before a quote, whatever precedes it.

**Cost.** A few other texts are cut in `pg_stat_activity`.

**Test.** `SubscriptionErrorsTest.aSlipInTheStatementShowsNoPassword`.
