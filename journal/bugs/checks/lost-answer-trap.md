# A test of lost answers could hold back the wrong reply

Found by CI, in `FailuresTest.alsoIfItsRowsDoNotShowThem`.

**Showed.** The sequence stood at 4, not 2. The log had a joining node give up its tables just then.

**Cause,** by reading. The test held back any reply that told of draws, even one that only asked for another attempt. It then stopped the engine, so the write rightly drew again.

**Fix.** It holds back only a reply that tells of a commit. Its assertions are unchanged.
