# Three kinds of write request

A write request had 15 fields, nine of them nullable. A review counted 15 tests of `early` in the proxy's `Writing`, 19 in the engine, and 19 of `locking`.
Most of the combinations meant nothing: an increment with a draft, or a commit id with rows in files. Nobody could read the keyed path without the others.

| Option | Outcome |
| --- | --- |
| Keep one record, and wrap its fields in `Optional` | Not built. The meaningless combinations and all the tests stay. |
| A record for each combination | Not built. The source of the rows, the ending and the hold on the table vary apart, so there would be over a dozen. |
| Three records, with sealed `Input` and `Ending` | Chosen. Only a keyed write can be an increment, and a bulk write cannot commit. |

The first guess was one class for each kind on each side. But a general write *becomes* a bulk one between attempts, and a bulk write whose keys turn out to change
computes its rows again as a general one does. So those two share `SnapshotWriting` and `SnapshotPath`. In the writer the real second split was whether the transaction
has the table to itself (`AlonePath`, `SharedPath`). Below those, `LockedRows`, `ChunkedWrite` and `BulkDraft` still take a `Locking` that may be null.

The split cost about 800 lines, many of them imports. Its speed was not measured by itself.

A barrier, which is an addition with no amounts, looked dead. But bb3bc28b wrote barriers into its log, so the catalog still applies them. Only the method that made one is gone.

## The series is kept in a commit

Commit 0043fde0 lets one request carry locks and keyed writes. It is in the history, but not in the tree: with it, the simulation's drill of a frozen proxy stalled for 1,792 ms, against a limit of 1,500.
The same drill stalled for 2,329 ms on ea9ebf8d with seed 123, one of 189, so such stalls are older. Neither was traced. The guess is that `Sweeper` lets only the owners that it asked about lapse,
so a younger transaction waits through a second silence. That proved to be [one of two causes](../bugs/waits/second-silence.md).
