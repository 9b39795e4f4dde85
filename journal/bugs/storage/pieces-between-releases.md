# Triggered writes failed during a rolling upgrade

**Showed.** While fd38b102 and this release ran together, a triggered update with a volatile subquery got `XX000` on engine A: 152 times among 52,000 statements.

**Cause.** Engine A cuts a statement into pieces again from its text, and a fix had changed the cuts.

**Fix.** A piece names its `Division`. An engine cuts by the one that is named, and a proxy uses the newest that all of engine A's nodes know.
Waiting for a new cluster version was rejected: the old cuts' wrong answers would have stayed until `upgrade finalize`.

An update of a partition key failed in the same way, where the table had no `UPDATE` trigger. The newer side now adjusts the table's list of triggered events for the older.
Its test then showed that a new engine still failed an old proxy's update, since it hashed the plan before adjusting it. That is mended too.

**Cost.** Those writes behave as in fd38b102 until the last old node of engine A has gone. A proxy's first statement with stored code after a change of the fleet asks each new node.

**Test.** `EarlierEngineTest`.

Found by: a model developer's upgrade under load.
