# A stopped table can still give its old rows (open)

Found by: a model tester of lakes.

**How it showed.** After a controller's restart, a table that gave `55000` answered for about seven seconds. A `REPEATABLE READ` transaction took its snapshot during a stop, first read the table after it, and got the old rows.

**Cause.** Only the controller's memory has the stop, so a new one waits its five seconds again. A proxy asks whether the table is stopped now, not whether it was at the snapshot.

**Why it is open.** A full cure stores the times of each stop, which changes a format. No test shows it yet.
