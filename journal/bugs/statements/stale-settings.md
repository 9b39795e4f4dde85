# A condition kept a setting that had changed

The rest of B179. Found by a model's review of the design.

**Showed.** A cursor's condition kept the `current_setting` of its first fetch. So did that of a query, a loop or an update whose own calls changed the setting.

**Cause.** The setting became a parameter of the engine's scan.

**Fix.** `LiveSettings` keeps such a condition in the proxy, where it is tested as each row is asked for. One that an index or a join could serve is still computed once, since PostgreSQL's answer then depends on its plan.

At first a later condition that can fail went to the engine without its guard, as a model tester of the fix found. Such conditions now stay with it.

**Cost.** In a cursor, or beside a volatile routine, all rows that pass the other conditions come to the proxy one by one. An index on the column avoids that.

**Test.** `cases/rows-reached.txt`, `cases/routine-differences.txt`.
