# "Engine A can be turned off" was false in four ways

Found by a model tester of the move, and one of the console.

**Showed.** `turntable.needs_engine_a` was empty while A ran a query that a sample had quarantined: after a dismissal, after a crash of the controller, or on a temporary table. It was also empty while all of B's nodes were dead.

**Cause.** A shape kept the verdict `PASSED` through a ban, so its proxy neither noted nor counted its runs. The controller found bans only for shapes that it knew on existing tables. Nothing asked whether B could serve.

**Fix.** A proxy tells of a banned shape as needing A, however it is banned, and records its runs as a blocker's (`RunRecords`). It holds all its shapes against each change of the bans, without waiting for a run.
The controller lists the shape of each open report by itself. The view has a row while no node of B answers.

**Cost.** The first run of a stream of quarantined statements commits a note, as a blocker's does. Reading the view asks B's nodes.

**Test.** `AfterDriftTest`.
