# Paused loads ended an engine node

Found by CI.

**Showed.** `ManyLoadsTest` failed on a faster machine: 35 loads whose clients paused filled an engine's heap of 288 MB.

**Cause.** A load's first chunk and its last decoded batch were charged to no account, and stay while it waits.

**Fix.** They are charged while more rows are to come.

**Cost.** Such an engine now takes 12 of those loads at once, and refuses the others.

**Test.** `ManyLoadsTest.manyLoadsOfShortFields`.
