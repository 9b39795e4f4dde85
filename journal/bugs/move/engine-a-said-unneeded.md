# "Engine A can be turned off" was false

**How it showed.** In three ways. Two applications sent one shape on different tables, and dismissing one's row took both. A row that had been listed was gone after the controller's restart. An export that had begun on A died when A was stopped, with nothing listed.

**Cause.** Rows were by caller, but dismissals by shape. Shapes were saved every 30 s, and a proxy dropped its counts if a report failed. Nothing asked A what it was doing. Reading the code showed a fourth way, once dismissals went by row: the 33rd sender of a shape pushed another off the list.

**Fix.** A row is a shape, a caller and the tables' names, and has an id of its own. Senders for whom there is no room share a row. A report of a new need is saved before it is acknowledged, and the proxy repeats it, under one batch number, until then. Before it lists, the controller has each proxy report, and asks A for lasting requests and locks. A node that is silent gets a row. The demo waits for A's work before it stops A.

**Options not taken.** None of these was built or measured.

- A `dismiss` with more arguments would have left the documented call taking other applications' rows. So the `shape` column holds the row's id instead.
- Rows by table id would grow with each run of a job that rebuilds its tables.
- Saving the whole registry at each new need would compress up to two million uses while a proxy waits. Archives that lie side by side were already merged, so the needs get a small one.
- Counting every request on A would count drift samples, and the list would flicker. Counting only old ones would miss a job that began just before the flip. So A notes its requests, and counts those still there half a second later.

**A proxy that died before its next report** lost a statement's only run. Now a run that needs A is committed to the catalog first, as a `need/` record which the controller collects.
A new shape is rewritten before its first run, so that the need is known by then. Only the first of a steady stream from one caller pays for that commit.
Reporting to the controller before the answer would have stopped such statements while no controller runs. A record for each proxy's lifetime would have left a row to dismiss after every crash.

**Test.** `NeedsTest`, whose three tests failed before the fix, and `ShapeArchiveTest`.
