# A first copy without its head was taken for a damaged backup (B347)

**Found by** CI, once, in a fresh clone of e0207af34: `ContinuousBackupTest.anEmptiedDestinationIsStartedAnewUnderWrites` got "too damaged to tell whose backup it is".

**Cause.** The product was at fault. A destination counted as damaged if it had log without a head, and any base. An emptied destination can have a last segment of the run before.
The next run stores its base first and its head afterwards, so between the two the destination looked damaged. The command also listed the bases a second time, after the heads, which widened that moment.
A controller that ended in that moment left the destination refused for good.

**Cure.** A base shows a lost head only if its own run, or a later one, has a head or log. The verdict rests on one reading, in which the bases come first.

**Test.** `ContinuousBackupTest.aFirstCopyThatLacksItsHeadIsNoDamageButALostHeadIs` lays out that moment, and failed with the same message. It also shows that a backup whose heads are gone is still refused.

**Cost.** One more listing, only where there is a base and no head.
