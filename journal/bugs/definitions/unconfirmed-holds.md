# Holds on names and sequences were not confirmed before each answer

B261, found by a model tester of the core.

**Showed.** Two transactions that each create a table of one name, and drop it again, exclude each other. After a proxy's pause both committed. A transaction that had altered a sequence was shown a row that a rival inserted after such a pause, and its own insert got `23505`. It could not commit.

**Cause.** `DefinitionLocks` took its locks loosely, and a name that is gone by the commit leaves the catalog nothing to check. A sequence's hold was checked only at its next use and at the commit.

**Fix for names.** The locks are staged as a view's are: as keys of the advisory table, which each read point confirms and of which the commit carries a trace. No message or stored format is new.
We had feared that every schema change would then commit through that table's writer. It does not: a table with no changed rows needs no seal.
A lone statement leaves a trace too, since it can be the rival. If the advisory table's engine stops, a holder moves the table to the other engine, as a holder of advisory locks does.

**Fix for sequences.** A rival takes a sequence away in the catalog, where no writer sees it. So after each read point the holder asks the catalog about each older sequence that it has altered (`SequenceCheck`), with a request that earlier releases know.
That is one log entry a sequence, so the check at the start of a schema change leaves it out: a script that alters thousands of sequences would be quadratic. A change that reads rows takes a read point of its own.
Having the rival take a lock and commit a trace first would cost the holder nothing. It was not built, since every draw behind a dead proxy would then need the advisory table's writer.

**Cost.** The catalog does not record which keys a commit held. So after a failure of that writer, any other commit of a definition refuses an open schema change, even one of another name, and can end a session that has not confirmed its advisory locks since. A forced flip of the table refuses them too.
At first a schema change waited for an engine to grant its locks, which broke `CREATE USER` in a cluster with none. Now it goes on under a tenure of its own, which the catalog treats as a rival of every other.
`RenameRacesTest` had used a forced flip to commit two holders side by side. It now expects the first to be refused.

**Left.** Proxies of a4f7e0ac leave no trace, so the promise holds once all are upgraded. A lone statement takes no lock while the advisory table does not exist, so one that is under way as a cluster's first lock is taken is held off only by the catalog's check of the name.

**Tests.** `LostLocksTest` and `SilentProxyTest`.
