# A write's waiting rows were finished as another function

B163, B170 and B186. Found by a model's review of the design, and model testers of rights and of stored code.

**Showed.** Audit rows were lost, orphans committed, and a caller's check ran as the owner of a `SECURITY DEFINER` function. An update of several rows passed a check whose function reads the table.

**Cause.** Rows wait in lots until a routine looks at their table. Their checks, conditions and foreign keys were then decided under that routine's role, settings and depth. A whole lot was checked before any of it was sent.

**Fix.** `WaitingRows` keeps the `Circumstances` of its rows and is finished under them. A change of settings ends a lot. A checked row is sent before the next check reads the table, and a row whose routine has run a statement is locked at once.

**Cost.** One more round trip for each row of an update or delete whose volatile function runs a statement. Rows go singly if an `AFTER` trigger's `WHEN` calls a volatile function, if each changes a setting, or in an upsert whose check calls one.

**Test.** `cases/waiting-rows.txt`.
