# A write that was prepared behind a schema change got `0A000`

Found by the generated interleavings, played by detours (seeds 851 and 856).

**Showed.** `PREPARE` or Parse of a write or a locking read did not wait for an open `ALTER COLUMN ... TYPE`. Its run did, and then failed as its result's type had changed.

**Cause.** Only reads took their locks as they were prepared.

**Fix.** A write takes them too, if another transaction holds or wants one of its tables exclusively.

**Cost.** Such a write commits through the proxy. A change that begins between Parse and Execute can still give `0A000`, also inside a block.

**Test.** `cases/other-paths.txt`.
