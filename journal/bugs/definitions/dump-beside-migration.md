# A dump beside a schema change mixed two moments (B221)

**Showed.** `pg_dump` wrote a new check's text under an old one's name, and the table's rows then failed to load.

**Cause.** The catalogs' rows came from the snapshot, and the texts from the newest definitions.

**Fix.** `SnapshotFunctions` shows constraints and views at the snapshot. A read-only transaction also gets indexes, triggers, routines and the names of types from there. If a change was committed just as the snapshot was taken, the catalogs are wound back to its position; no test reaches that race.

**Cost.** A read-only `REPEATABLE READ` transaction sees older texts than in PostgreSQL, whose dumps can mix them. A check's oid is still its place in a list, so it holds only within one snapshot.

**Test.** `FaithfulDumpsTest` and `cases/shown-at-snapshot.txt`.

Found by: a model tester of the operator's tools.
