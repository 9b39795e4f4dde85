# With engine B down, the move's views never answered (B250)

Found by: the checker of the promises, as a wait of 10.2 s. A model tester of faults then made it last as long as the outage.

**Cause.** The controller reported progress for as long as a proxy that checked a shape was in the fleet. That proxy only waited for a node of B. Each new attempt put the deadline off again.

**Fix.** The controller asks the proxy whether the check has got on, and a check that fails is no progress. After two attempts that failed early, a statement believes no progress, since each repeats the same first steps.

That was not enough: with three readers and eight new shapes, the tester's script still waited 17 s. By reading, the proxy's own half of each check passed for progress. Counting nothing while B has no node mended that script: 9.1 s at most, also with eighteen readers.

But the same wait came back if B was in the fleet and a proxy could not reach it. Now only an answer of B shows that a check gets on. All surveys share one number, so it rises only once every open check has got on.

**Cost.** One new request between nodes. An earlier proxy lacks it, so during an upgrade only finished checks count there.

**Test.** `SilencesTest.aSurveyThatWaitsForEngineBIsNotGettingOn`, and `readersOfTheMovesViewsDoNotKeepEachOtherWaiting`, which failed before.
