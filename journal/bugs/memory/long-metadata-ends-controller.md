# A lake's long history ended the controller at every start

Found by: a model tester of lakes.

**Showed.** A table with 130,000 snapshots, in 99 MB of metadata, ended a controller of 384 MB, and again after each start. So did eight tables of 36 MB each.

**Cause.** Metadata was parsed without a reservation, for up to 16 tables at once. Each look also kept its result while it waited for its turn to catch up.

**Fix.** `ChargedJson` reserves four times the text as it is read, from a file, a compressed file or a catalog's answer. So large metadata is parsed for one table at a time, and a table whose metadata cannot fit stops and says so.
A look keeps only the state that it found. A manifest is fetched only if it has room.

**Cost.** Tables with over 1.5 MB of metadata wait for each other, and for large descriptions. Metadata may have about an eighth of the controller's heap.

**Not covered,** by reading. Iceberg's own index of a snapshot's delete files is not counted, nor is the metadata that a take-over's tag loads again.

**Test.** `LongMetadataTest`.
