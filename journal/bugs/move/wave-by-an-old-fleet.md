# A wave could go to an engine that had just lost its last node

Found by CI, which refused c83e3110 for it.

**Showed.** `MigrationTest.losingEveryNodeOfBHaltsIt` counted more tables on B after the halt than before the loss. CI kept no counts, and reading gave two causes.

**Cause.** The controller went by the fleet of its last heartbeat, so `turntable.nodes` could show the loss first. And the test let two waves go, but took its count once the first had.

**Fix.** Before each wave the controller asks for the fleet, at one request a wave. The test counts only once the migration is held.

**Test.** The same one, with the same assertions. It now keeps news of the fleet out of the controller's heartbeats, and so failed without the fix.
