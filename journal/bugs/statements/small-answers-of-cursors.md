# Thousands of cursors over small answers ended a proxy

Found by a model tester of clients.

**Showed.** 5,500 cursors over 57 kB each filled a heap of 384 MB.

**Cause.** An answer under 64 kB is not charged, as it is usually sent at once.

**Fix.** Each named portal counts its present chunk, or 64 kB until it has seen one.

**Cost.** Such a proxy refuses cursors that were never fetched from at about 2,100.

**Test.** `GreedySessionsTest.smallAnswersOfCursors`.
