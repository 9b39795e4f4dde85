# A deadlock made of waits that never stood together

**Problem.** A transfer got `40P01` on its first `UPDATE`, while it held no row, 0.24 s after the last of four quick flips. It happened once in 145,403 recorded operations.

**Cause.** Each node reports its waits to one detector, which kept a report for half a second. A cycle had to be seen twice, but both looks were by the victim's node, 20 ms apart.
A busy node looks as seldom as every 200 ms, and the report that says "no more waits" was not sent again if it was lost. So *T waits for U* at the new writer met
*U waits for T* from the old one, twice. No flip is needed: `ROLLBACK TO` also turns a wait round, and `StaleWaitsTest` gets the error that way every time by holding one report back.
The record does not have the reports, so that this was the cause of that one error is inferred from its timing.

| Option | Outcome |
| --- | --- |
| Mark each wait with its table's epoch | Not built. It cures flips only. |
| Look three times, or keep reports for less long | Not built. A clock would decide an answer. |
| Require a moment at which all the waits stood | Chosen. Each report carries the detector's receipt for the one before, so its waits are known to have lasted until then. It takes one or two more looks. |
