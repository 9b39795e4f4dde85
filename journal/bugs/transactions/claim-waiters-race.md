# Those who waited for a large write, or for a sequence, lost their order

**Showed.** Six updates of one row that had queued behind an update of 3,000 rows were applied last first. Six large updates, or six `ALTER SEQUENCE`, went in any order.

**Cause.** A large write holds a claim, which has no queue. Its waiters all woke when it ended, and raced. Those who wait for a sequence poll the catalog.

**Fix.** Those who wait for one claim, or with a claim for one row, stand in a line (`Lines`). Each goes on once the one before it has its lock, is in the key's queue or waits again. Their places pass on at a flip.
An alteration of a sequence first queues for a lock of its own, unless its transaction has used the sequence and so goes ahead.

**A bug in the fix,** which the tester of the fixes found. That lock at first had PostgreSQL's mode, but is held before the sequence's users have gone. One of those who then dropped or renamed the sequence got `40P01`.
Its mode now conflicts only with itself.

**Another bug, found in reading that code.** Each flip gave a kept place a new second. If its session never came back, the row stayed blocked for as long as flips came faster than that. A place now carries the time that it has left.

**Cost.** The first in a line takes a read point, to learn of a flip. `ALTER SEQUENCE` takes two more round trips.

**Test.** `QueueOrderTest`, and the last case of `cases/lock-modes.txt`.

**A long write that waited for one row** stood in no queue, so a later write of that row passed it. Putting it in the row's queue failed: it must let that row go before it waits for a second, and meanwhile its claim holds no new writers back.
Now later requests for that row join its line instead. A line for each obstacle still lost the order in one run of three, when waiters moved between obstacles. So each waiter has one number, and stands back for those with a lower one
that have just been woken. `QueueOrderTest.largeAndShortWritesOfOneRowTakeTurns` failed before, and then held 82 times of 82. A flip keeps the order among long writes and among short ones, but not between the two.

**Open.** A `nextval` and an alteration that wait for one sequence poll, and go on in either order (`QueueOrderTest.soDoADrawAndAnAlteration`). No fix was built. The draw would have to join the alterations' queue, and it may be made on an engine, in the middle of a request.

Found by: the tester of the promises.
