# A write with a trigger or a function held a weaker lock while it waited to change a key

Found by the replay of the cases with a trigger and with a check.

**Showed.** A false `40P01` beside `FOR KEY SHARE`, and an early `40001` under `REPEATABLE READ`.

**Cause.** The proxy locked each row `FOR NO KEY UPDATE`, and the write then asked for more.

**Fix.** The new keys go along with the request for the lock, and the writer chooses its mode by them. An older node ignores them or sends none, and behaves as before.

**Cost.** The keys are sent twice.

**Test.** `cases/other-paths.txt`.
