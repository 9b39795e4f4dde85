# A migration moved every table to an engine with no node

Found by a model tester of the operator's tools.

**Showed.** B's only node died in the warm-up. All tables were flipped, and every write was then refused.

**Cause.** The fleet was looked at only at the start.

**Fix.** It is before each wave and at the end. After five seconds without a node the migration halts. Tables that have moved stay, as after any other loss of an engine.

**Test.** `MigrationTest.losingEveryNodeOfBHaltsIt`.
