# A large write stamped a row that it had skipped

Found by a model tester of the core.

**Showed.** A `REPEATABLE READ` update of that row then got `40001`, though the row had not changed. A retry succeeds.

**Cause,** by reading. `Patches.redo` undoes the draft at a key by writing the present row again, under the stamp of the statement.

**Open.** No fix was tried. `cases/drafted-writes.txt` shows it, as `early-refusal`.
