# Sessions in the past ended their proxy

Found by: a model tester of the fixes to storage.

**Showed.** After 28 MB of functions had been replaced, 30 sessions under `turntable.as_of` ended a proxy of 512 MB.

**Cause.** Each fetched its own copy of the former definitions, decoded it, and kept both forms. Nothing counted them.

**Fix.** `FormerItems` shares one copy of each definition, and lets one session fetch at a time. A copy counts while a transaction holds it.
Between transactions the collector may take it, and the session fetches it again by its position.

On the same proxy, 90 open transactions over three such sets now answer, and those that need a fourth get `53200`. Twenty idle sessions, each with a set of its own, do no harm.

**Cost.** Thirty sessions that go back at once, over 28 MB, take two seconds in all.

**Not covered,** by reading. An open transaction, in the past or under `REPEATABLE READ`, also keeps the definitions that are replaced after it began. Those are shared, but not counted.

**Test.** `FormerDefinitionsTest`, which failed before.
