# UNLISTEN dropped notifications that were due

Found by a model tester of clients.

**Showed.** A session that ran `UNLISTEN` 3 ms after another's `NOTIFY` was acknowledged heard 5 of 30. PostgreSQL's hears all.

**Cause.** The feed asks every 20 ms, and a channel was closed without a last fetch.

**Fix.** A listener notes the log's position as it ceases to be idle. Before a commit that closes a channel it fetches up to there, and delivers that afterwards. As in PostgreSQL, what came during the transaction is dropped.

**Cost.** A listener asks for one more read point for each transaction, and does not wait for it. Its `UNLISTEN` or `DISCARD ALL` takes two round trips to the catalog, and gets `40001` without one.

**Test.** `NotificationsTest.aSessionThatStopsListeningHearsWhatWasCommittedWhileItWasIdle`.
