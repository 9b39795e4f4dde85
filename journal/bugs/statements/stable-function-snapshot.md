# A stable function took a snapshot of its own

B169. Found by a model tester of stored code.

**Showed.** Two arguments of a `CALL` read either side of a transfer. A trigger's `WHEN`, a cursor, `EXECUTE`'s arguments and a statement that names no table saw their statement's writes. One that waited for `ADD COLUMN` got `40001`.

**Cause.** None was given its caller's snapshot, or it was taken only at the first read. Any newer definition was refused.

**Fix.** The snapshot travels in the `Call`. `CallerSnapshot.around` takes it at once if anything could write or wait first. Newer definitions are judged as under `REPEATABLE READ`.

**Cost.** A read point for an expression that calls both a volatile and a stable function.

**Test.** `cases/routine-values.txt`, `cases/statement-frames.txt`.
