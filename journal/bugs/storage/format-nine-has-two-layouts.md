# Format 9 of definitions had two layouts (B328)

**Found by** a model tester of backups and upgrades. A cluster or backup of a4f7e0ac with an extension, default privileges, an event trigger, or a trigger on a view or a partitioned table did not open: no proxy started.
Before `finalize`, e0207af34 also wrote such objects so that a4f7e0ac could not read them.

**Cause.** A view's barrier and a database's settings were added as `@Since(9)`, when a4f7e0ac already wrote format 9 without them. The layout is positional.
The stored clusters had none of these objects, and the listing of `TagsTest` covered messages and the log, but not the bytes inside an entry.

**Cure.** The two components are format 10, under the new cluster version 8. Bytes marked 9 are read in the longer layout if they fit it exactly, and otherwise in the shorter.
The two cannot be confused. A shorter schema ends where the longer has a flag. A shorter view has its owner's id there, whose first byte is no flag; flags other than 0 and 1 are now refused.
The only other owner, "no role", looks like a flag, but then all that follows is shifted, and would have to end at the same byte through a trigger's hashed alternatives.

What is written follows the cluster's version, in the one place where a proxy makes a commit: version 9's own layout at 6, e0207af34's at 7, and the lowest format that holds the object at 8.

**Options that lost,** on paper. Keeping e0207af34's layout for ever needs no new version, but leaves a4f7e0ac no way back. One byte string for both releases exists for a schema, whose flag is last, but not for a view.
Passing the version to each `toBytes` touches ten callers, most of which store nothing.

**On the way.** The choice of format compared bytes, and a map's order can differ between two decodings. That could have chosen a later format than the cluster allows, so it now compares lengths.

**Tests.** `StoredClusterTest` opens `a4f7e0ac-objects.zip` and `e0207af34.zip`, which those releases wrote, with PostgreSQL's answers. On e0207af34 the first failed with `IndexOutOfBoundsException`.
The second also has a continuous backup. `UnfinalizedUpgradeTest` checks the layout at each version.
`TagsTest.storedRecordsChangeOnlyWithTheirFormats` lists every positional record, and fails if one gains a component in a format that is already listed.

**Cost.** A new cluster version, so one more `finalize`. A cluster of e0207af34 must be finalized before it takes this release, as the manual already asked.

**Views after going back.** A model tester of upgrades made views over `pg_get_keywords()` and three `turntable` views before `finalize`. They failed on a4f7e0ac, and `pg_dump` with them. `NewerBuiltIns` now lists all four, and `UnfinalizedUpgradeTest` has them. The list is kept by hand.
