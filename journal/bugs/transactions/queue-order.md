# Waiters of different kinds lost their order

Found by model testers of the core.

**Showed.** A `nextval` and an `ALTER SEQUENCE` that waited for one sequence went on in either order. After a flip, seven long and short writes of one row ran as 2513467.

**Cause.** Those who wait for a sequence poll. A table's new writer kept the places of claims and those of keys apart, the claims' first. A long write that went over to chunks lost its place, and left the old one to hold the others up for a second.

**Fix.** Once a sequence is free, a waiter asks the proxies who of the other kind has waited longer (`SequencePlace`). An alteration keeps its place while it is planned again. A table's places have one order (`Places`).

**Bugs in the fix.** Three runs in 40 still swapped a pair, and so did the new test once. A claim gave up its place before it stood in line, and one who had a place passed a woken claim as a newcomer may. Both causes come from reading.

**Cost.** A change to a sequence asks each proxy once more. Just after a flip, a new long write waits until those who had places are back, for a second at most.

**Test.** `QueueOrderTest.soDoADrawAndAnAlteration` and `soTheyDoThroughFlips`.

**Not cured: `40001` for large updates under flips.** The lost places were one cause of that. With them kept, 16 clients that each updated the same 3,000 rows, on three cores with 12 to 14 flips a second, had 9 refusals in a cold run and none in a warm one, against 2 before.
Eight clients on 20,000 rows had 1, against 2. A flip throws away the turn that is under way, so the queue outlasts the deadline. It is open as `large-updates-in-flips`, and `ClusterSimulationTest.plannedFlipsRefuseNoLargeUpdateThatQueues` shows it in simulated time.

**Made rarer.** A trace of that test showed 4.5 trips for each turn. A large write that is alone is now sealed with its answer (one trip), the leader tells the writer of a large commit (a half),
and the next in line does not ask whether the table has flipped if a commit has just passed the fence (the rest). With 2.5 trips, 3 seeds of 12 get a refusal, where all 12 had with the notices alone. The test now plays 16.

Those three lose their time in reading the history of the rows again under their claim, after a flush. Catching up before the claim, and sealing at the new writer without a reclaim, each left the same three failing, and were taken out.
