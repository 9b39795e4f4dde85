# On a verified table, a write that had waited stored engine B's wrong value

Found by a model tester of the move.

**Showed.** An update waited for a transaction that gave its row a value on which B was wrong. It stored the fee 0 for 300, with no report.

**Cause.** The engines were compared once, at the statement's read point. The writer then computed again on the row's newest state, and nothing compared that.
The same went for an upsert's occupant, a locking read, the next row under `LIMIT`, and a large write's catching up. A write that a flip sent to B was compared at the flip's read point, though it kept its first snapshot.

**Fix.** From the first newer row that a verified write meets, its writer lists each query that it runs, with the rows given to it (`Recomputations`), and does not commit.
The proxy has both engines run that list while the locks are held, also if the write failed. Unless they agree, the write starts again on A. The first comparison is now always at the write's snapshot, and two different errors no longer agree.
[The decision](../../decisions/what-a-check-repeats.md) has the other designs.

**Cost.** Such a write keeps its rows locked for two more round trips, and is committed by its proxy. With over 16 MB to list, it moves its table to A. Messages gain three fields and a kind of reply.
A writer of an earlier release lists nothing, so the gap lasts until B's nodes are upgraded. An A of an earlier release cannot run a list, and the table then moves to A.

**Test.** `VerifiedWaitsTest`.
