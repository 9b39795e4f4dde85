# A limp had no calm spell while a replaced process lingered

Found by: a developer, on lossy links after a restart.

**Cause.** The leader files a limp under the node's name, and dropped it whenever another process reported under that name. So it was given anew twenty times a second, and a slow old process made its sound successor limp.

**Fix.** Only the process that the leader heard of last is judged. A leader that is elected while both run cannot tell which is newer. At first it kept to either; it now passes over the one that stands aside.

**Test.** `LimpingNodesTest.aReplacedProcessThatLingersNeitherMakesNorEndsItsSuccessorsLimp`, and the two tests after it.
