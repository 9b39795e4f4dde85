# A subquery's `ctid` meant the outer row's

B151. Found by a model tester of the engines.

**Showed.** `DELETE ... WHERE ctid IN (SELECT ctid FROM partition LIMIT 10)` emptied the table.

**Cause.** A partition, a sequence and a catalog have no `ctid` here, so the name was looked up further out.

**Fix.** The search for any system column stops at the level where PostgreSQL would find it, with `0A000`.

**Cost.** None.

**Test.** `RefusedWithoutEffectTest`.
