# `restart` refused some proxies

Found by: the review that made the list of known bugs.

| It refused a proxy | Cause | Fix |
| --- | --- | --- |
| Behind a forwarded port | It had no spare ports. | It has the usual ones. The new process first checks that it can be reached on one. |
| Alone on a machine with less than twice its heap | A lone process touches its whole heap at once. | Where that does not fit, the successor starts with a third, as on a shared machine. |

**What remains** is a requirement of the runbook: a third of the heap free, and the spare ports reachable. The clients' sockets need a live process at every moment, and engines must reach both processes about their transactions.

**Test.** `UnevenRestartsTest.aProxyBehindAForwardedPortCanBeReplaced` was an expected failure that only asked the command's condition. It now restarts a real proxy twice. `SlackTest` has the arithmetic for memory; no run was made on a machine that is short of it.
