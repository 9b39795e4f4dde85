# One proxy's pass took another's blocker off the list

Real Spark gives up `LIMIT $1` only for a huge parameter. One proxy met that, and `needs_engine_a` listed the statement. A second ran it with a small one and
reported a pass. The controller kept the newest verdict, so the list was empty while the job still needed A. A restart of the first proxy did the same.
The first attempt to show this failed, because the driver sent the two numbers as different types, which made two shapes.

A blocker now outweighs a pass under the same builds. That alone would lose the row at the next upgrade, when the shape passes on witness tables again. So a
blocker found in a real run is marked, and outweighs every check until all its rows are dismissed. Blockers saved by c0b366e6 have no mark, so they get one
by their reason when they are read. `ShapeArchiveTest.aRunThatWasGivenUpInFormat3OutweighsTheNewBuildsPass` failed before that.
