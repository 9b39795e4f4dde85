# False errors and small differences

B216, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** A comparison gave up with "duplicate key", and a `NOT NULL` domain failed each merged update. `RESTART IDENTITY`, a sequence named `v`, a table of generated columns and two settings of the source also failed.

**Cause.** Starting over one by one counted as a fault, against a deadline that progress did not move. Lists were padded with nulls. The rest were omissions.

**Fix.** Starting over is no error, and progress moves the deadline. Padding repeats a row and marks it. The source's time limits and quoting are turned off for our sessions.

**Cost.** After a merge fails, the next 64 kB of the source's log go one by one.

**Test.** `SubscriptionChangesTest` and `SubscriptionCutoverTest`. Only the first cases have the deadline and the settings.
