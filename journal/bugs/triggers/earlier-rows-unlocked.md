# An update's earlier rows stayed unlocked while its function waited

Found by a model developer, from a lead.

**Showed.** PostgreSQL locks and changes each row before it computes the next. Here an earlier row was still free while a later row's function waited.

**Cause.** Computed rows wait for each other, to be locked as one lot.

**Fix.** They are locked before a volatile routine's next statement on a table, and written before a sleep or a wait for an advisory lock. A stable function's reads lock nothing first, since that would cost a round trip for each row. An insert's earlier keys stay free while its function waits for a row of another table.

**Cost.** A round trip for each row whose function sleeps or takes an advisory lock.

**Test.** `cases/earlier-rows.txt`.
