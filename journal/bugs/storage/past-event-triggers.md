# The past had today's event triggers

Found by a model tester.

**Showed.** `pg_event_trigger` as of an earlier time listed later triggers and lacked dropped ones. So did the default privileges of a whole database.

**Cause.** They are stored with the database's rights, in an entry whose past was not kept.

**Fix.** The catalog keeps that entry's past too. A read takes only its name and rights from today.

**Cost.** If a member of an earlier release applied the change, times before it show none of these, until the retention has passed.

**Test.** `AsOfTest.thePastHas...`, both.
