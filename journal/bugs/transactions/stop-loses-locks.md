# A planned stop lost an engine node's locks

**Seen.** A model tester stopped or restarted an engine node beside an open transaction. Rivals then updated its rows, and its `COMMIT` got `40001`.

**Cause.** The first fleet that showed the departure also moved tables. A proxy that heard of it first sent a write to the peer. In the peer's older fleet the table was another's and nothing was moving, so it took itself for a stand-in and asked nobody for the locks.
A restart of an idle engine has the same race, when the old process stands aside.

**Cure.** Three changes:

- A node that seems only to stand in first asks the catalog for the present fleet.
- A relay may have no newer fleet to give. So a node that leaves first announces a whole share, which moves no table, and waits half a second.
- While tables move, a peer's word that it stands in for no one is not remembered. It may have answered before it heard of the move. This one is from reading, and has no test.

**Test.** `LeavingNodeTest` keeps the news from the peer's heartbeats for 5 s, or from all its questions for 250 ms.

**Cost.** An engine node's stop takes about 0.6 s longer. A true stand-in makes one more round trip to the catalog for each table that it opens, and waits up to a second for it.
