# Releasing a drift report brought a cached wrong answer back

Found by a model tester of the move.

**Showed.** After B was mended and the report released, a client got B's old wrong sum in 30 tries of 30.

**Cause.** The result cache's key held the quarantine by value, and a release made that equal to what it had been.

**Fix.** The key holds the log position of the quarantine's last change, which only rises. It also holds the builds of the rules and of engine B, so a wrong answer that no sample found does not outlast its cure.

**Cost.** The cache starts empty when B's build changes.

**Test.** `AfterDriftTest.aReleaseBringsNoCachedAnswerBack`.
