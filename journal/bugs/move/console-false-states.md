# The console showed false states, and missed alarms

Found by a model tester of the console.

| It showed | Cause | Fix |
| --- | --- | --- |
| A running copy as `stopped` by a constraint that had been dropped, or `retrying` after the source's restart | A failure stood until its table was copied | It also ends when a new copy finds the table redefined, or the source restarted |
| No alarm while a copy waited for a transaction on the source, and held up all other tables | The wait had no reason, and only `following` had its lag tested | After 10 seconds `error` names the wait. Lag is tested in every enabled state. |
| "3 of 3" after a table had left the publication | Tables were counted once for each attempt | They are counted at each look at the source |
| No alarm for a halted migration, and "halted" long after it was replaced | | The newest raises one, and an older one reads "replaced" or "undone" |
| No match for `shop.public` or `public."Orders"`, and a heading for each database | The database counted only after two dots | Any dot lets it count, quotes are ignored, and only databases with a match are shown |
| A red alarm for an engine A that was off on purpose | The nodes' alarms knew nothing of needs | They go by the front page's last answer |
| Proxies blamed for dead blob nodes, a sign-in that ended with no reason, a refusal that read as present, a missing table that "has not moved", and a cleared user name | Wording | Each says what is so |

**Cost.** A failed copy, and the next try of it, each take one more connection and query.
A copy whose bad rows were mended on the source still shows its old failure until it ends, since nothing here can tell.

**Tests.** `SubscriptionErrorsTest`, `ConsoleTest` and `MigrationTest`, whose stories run in a browser.
