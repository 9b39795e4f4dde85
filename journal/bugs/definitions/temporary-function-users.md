# What rested on a temporary function outlived it

B183. Found by a model reviewer of the design.

**Showed.** An index went on refusing rows, and an event trigger made each schema change fail with `40001`.

**Cause.** The quick way to drop a temporary schema is taken if nothing outside needs it, and that test knew neither kind.

**Fix.** `Entries.isNeededOutside` knows both, so the full `DROP ... CASCADE` runs.

**Cost.** A session with a temporary SQL function scans the indexes as it ends.

**Test.** `cases/shortcuts.txt`.
