# A controller that came back failed its standby's cutover

Found by a model tester of the fixes to the cluster.

**Showed.** The second cutover lost its connection to the source. Nothing was lost, and the source stayed writable.

**Cause.** The first controller by name takes its work back as soon as it thaws, or starts. Its worker ended the subscription's other sessions, as it would those of a frozen controller. So did the undoing of its own cutover.

**Fix.** Before its first connection, each attempt asks the other controllers whether they run a command for that subscription. A worker or an undo then tries again, and a new command gets `55006`.

**Cost.** One request for each attempt. A standby that has just frozen can delay it by four seconds. A standby of fd38b102 does not answer, so its cutover can still fail.

**Test.** `ReturningControllerTest`, which failed before. A cutover also outlasted the thaw of a real process.
