# A controller that froze in a cutover held up its successor

Found by a model tester of subscriptions.

**How it showed.** The second controller applied nothing, and a second cutover hung until the thaw.

**Cause.** Only a worker named its sessions after the subscription, and ended earlier ones of that name. A command's sessions kept their row locks.

**Fix.** `Servers` does both, so commands do too.

**Cost.** One more statement for each command.

**Test.** `SubscriptionControllersTest.theNextControllerEndsTheSessionsOfAFrozenCutover`, which failed before.
