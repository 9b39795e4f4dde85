# A drift sample ran for ever (B235)

Found by a model tester of the engines.

**Showed.** A recursion that draws ids until one exists took 4 ms. Its sample kept a core busy for good, and that proxy took no more samples.

**Cause.** A sample has one fixed value for `random()`, and had no time limit.

**Fix.** `TimeBox` cancels samples, and the repeats that warm up engine B and new nodes. Only the shape itself has to save up for the lost time. A sample that only B cannot end is listed as a slow statement.

**Test.** `CostlyChecksTest.anEndlessSampleIsStopped`, which failed before.
