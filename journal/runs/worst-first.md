# The first landing of the correctness round

| Commit | Full CI, on a busy machine |
| --- | --- |
| 8534102b | Failed: the lint, two stale listings, a round-trip figure that had fallen, [a simulated hang](../bugs/waits/serial-seed-never-ends.md) and [a refusal](../bugs/checks/refusal-at-two-stops.md) |
| f0a581be | Failed: the lint, and that figure. Both were changed afterwards. |

A model tester ran the promise check on fd38b102. Seeds 11001 and 11002 held, and 11006 [failed P62](../bugs/statements/open-finds-of-clients.md).

Not done: the full rolling upgrade from fd38b102, the demo in a fresh clone, timing against fd38b102, and recording the new cases' reference answers.
A new model tester tried some of the SQL fixes, and found six regressions, such as [a false `27000`](../bugs/triggers/false-27000.md). The fixes of subscriptions and storage were only read.
