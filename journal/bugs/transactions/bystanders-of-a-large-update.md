# A failed proxy's large update cost others their locks

Found by a model tester of the fix for B247.

**Showed.** With a proxy paused in a large `UPDATE`, holders of other rows on other proxies got `40001`, in 7 rounds of 10.

**Cause,** by reading. `Revocations.locksOf` counts a claim as every key.

**Open,** with no test. No fix was tried. In two other runs on a busy machine, engines went silent and idle holders lost their locks, which was not traced.
