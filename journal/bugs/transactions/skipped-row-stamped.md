# A large write stamped a row that it had skipped

Found by a model tester of the core.

**Showed.** A `REPEATABLE READ` update of that row then got `40001`, though the row had not changed. A retry succeeds.

**Cause,** by reading. `Patches.redo` undoes the draft at a key by writing the present row again, under the stamp of the statement.

**Open.** No fix was built. Keeping the row's own stamp is not enough: after a flip, `StagedRegion` knows a part's rows by their stamps, so that row would be free while the part still overwrites it. `cases/drafted-writes.txt` shows it, as `early-refusal`.
