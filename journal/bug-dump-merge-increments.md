# A dump lost the tables that merge increments (B49)

**Seen.** PostgreSQL rejected `WITH (merge_increments=on)`, and so did it other options that were stored unchecked.

**Cause.** `reloptions` showed every stored option.

**Fix.** `StorageOptions` checks options as PostgreSQL does, and shows only those that it would. `turntable.routes` now shows the setting, which a dump leaves out.

**Test.** `cases/storage-options.txt`.

**An independent try** held, with `LIKE`, `toast.` options, `RESET`, a materialized view and a partition. An index's own options are still not dumped.
