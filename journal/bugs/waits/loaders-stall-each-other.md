# Loaders that wrote two tables in a transaction stalled each other

**Showed.** With no fault and no shared key, 8 clients that each loaded 1,500 rows into three tables committed 57 loads in 15 s, and 6 got `40001`. Single inserts waited up to 3.2 s.

**Cause.** A large commit holds up each of its tables for a moment, and asked all their writers at once. Two commits each got one table and waited a second for the other. The catalog then rejected both. The same followed once a table's queue was a second long, since waiters raced for it and gave up after that time.

**Fix.** The tables that were not sealed as they were staged are sealed in the order of their ids, as those with increments were. A table's `Gate` serves its waiters in order, and they wait for as long as it changes hands.
On three cores, 16 loaders of two tables then made 172 and 218 loads in 10 s with no refusal, against 85 and 2 refusals.

**Failed tries.** Ordering only the large tables changed nothing: short commits that waited at one table kept the next from becoming quiet. Letting all tables go after each rejection let short commits overtake a load again and again. With the order but no queue, 16 loaders still stalled in most runs.

**Cost.** A round trip for each such table; short transactions have none. A first limit of eight tables made things worse for one loader of nine, as another tester showed.

**Wide commits.** One of over 128 tables still asks all at once. In turn, it would hold the first for longer than its other writers wait, and they would overtake it for ever.
Beside two loaders of 200 tables, other commits took up to 7.4 s, and two got `40001`; after the fix the longest took 0.6 s. Such a commit now displaces a gate's holder, which gets it back next. Of two wide ones the lower id wins, so no two wait for each other.
Others wait up to 3 s for a wide holder, and the displaced commit is sealed again. The request has a new field, which an engine of the last release ignores.
The expected failure asked for seals in turn, so `ClusterSimulationTest.aWideCommitAndANarrowOneDoNotWaitForEachOther` replaces it. Without that field its two commits take over a simulated second. It first read the real clock, and so passed and failed by chance.

**Test.** `LargeCommitsTest.itHoldsUpItsTablesInOneOrder` and `GateTest`.

Found by: the tester of the core.
