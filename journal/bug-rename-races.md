# What was made during a rename kept the old name (B47)

**Seen.** Partitions, views and defaults that were made while their schema or sequence was renamed gave `42P01`, or used whatever took the name.

**Cause.** A rename followed only what it saw, and neither schemas nor defaults had claims.

**Fix.** A default claims what it names. A definition requires its schemas to keep their names, and a schema's rename requires that nothing under it is newer.
The later commit gets `40001`, where PostgreSQL commits both; a statement on its own is run again. Objects that were stranded before are not mended.

**Test.** `RenameRacesTest`.

**An independent try** held: 20 races in both orders stranded nothing.

**Open.** The `40001` is the known issue `rename-beside-definition`. Texts hold names, so both could commit only if the later one were made again.
