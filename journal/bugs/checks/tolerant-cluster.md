# Tests of locks ran with longer limits than users get

Found by a model reviewer of the tests, as B148.

**Showed.** The interleavings, and the tests of pieces, moved sessions and shared snapshots, bore six seconds of silence and had a deadline of 19.

**Fix.** They have the real limits again, and so run in CI's `faults` job. All passed at the first try, on two cores.
