# A copy that could never end showed as healthy

B258, found by a model tester of the console.

**How it showed.** The last rows of a large table broke a check. The state was `stopped` for five seconds, and then `copying` for the whole of the next try.

**Cause.** Each try cleared the failure as it began to copy. And a table's failure was noted only once the three copies beside it had ended.

**Fix.** `CopyFailures` keeps a reason for each table, from the moment that its copy fails until one succeeds. Keeping the last failure of any kind was rejected: "must be empty" would stand for hours after the table had been emptied.
A worker that runs out of memory now also reports that and tries again. Its thread used to end, with the last state still shown.

**Cost.** After one passing fault, the state is `retrying` until that table is copied.

**Test.** `SubscriptionErrorsTest`.
