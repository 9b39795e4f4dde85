# Clean-up took the files of a table that came and went between two sweeps

B337, found by a model tester of members.

**How it showed.** A transaction that outlasted the retention made a table, and the table was dropped before the next sweep. An open read as of a moment between the two got `72000` one retention later.

**Cause.** A sweep lists the files behind the furthest horizon, so it met those of a table that was not committed yet. It noted that table as dropped, and no later sweep saw it alive. The files went once the horizon passed that note, which was from before the table's birth.

**Fix.** A table is noted as gone only once its own horizon has passed one of its files. And before a note is acted on, the catalog is asked whether the table has lived since the horizon. If so, the note is made anew.
The second alone would not do, since the catalog's memory of former tables is bounded.

**Cost.** One more catalog read for each dropped table. Where a database's horizon is held, a dropped table's files can stay one period longer.

**Test.** `LargeTableTest.aTableThatComesAndGoesBetweenTwoSweepsKeepsItsFilesForItsReaders`, which covers the second check.
