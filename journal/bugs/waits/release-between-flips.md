# A release was lost between two quick flips

Found by: a developer, by reading, as a suspect for [a stall in a restart](restart-refuses.md). The simulation then showed it.

**Showed.** A row stayed locked after `ROLLBACK TO`. By reading, a transaction's end was lost in the same way, and its locks then stayed until a writer had twice asked its proxy.

**Cause.** A former writer forwards such a word, and the next waits until it has the locks. But one that was asked for them meanwhile was no longer the table's writer, so nothing waited for it. The word found no lock, and the lock then passed on.

**Fix.** The word waits for every writer of that table that is still opening.

**Test.** "a release between two flips" in `SlowQueues`, which got `55P03` before.
