# `restart` hung, failed statements, or passed with a node down (B245, B248)

**Showed.** A second `restart` after an interrupted one hung. `restart` exited with 0 though a new process had died, failed reads of the controller's views, and killed an engine node with an advertised port after 45 s. `node stop` cut TLS clients off after a restart.

**Cause.** Two successors replaced the same process. Nothing looked at the nodes at the end. Only some failures of a question were retried. A successor stopped its predecessor with the limit of `down`. The process that decrypted got its signal together with the one that had the sessions.

**Fix.** Successors take turns, by a lock on a file. `restart` ends by checking every node. A question is asked again until the statement's deadline. The command itself stops such an engine node, with its own patience. A process that only decrypts is stopped last.

**Cost.** A question that the controller always fails is refused at the deadline, not at once.

**Test.** `UnevenRestartsTest`, `ClosingControllerTest`. The last two fixes have no test here yet.

Found by: a model tester of restarts.
