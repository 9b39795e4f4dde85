# An index that was made with `ONLY` held for all partitions

**Seen.** It was valid at once, refused duplicates and failing expressions in partitions that did not have it, and counted every like index as attached.

**Cause.** Storage keeps one index for all partitions, and their indexes were only names, paired with the table's by definition and age.

**Fix.** An index records what it is attached to, and whether it is valid (`PartitionIndexes`). While some partition has none like it, the table's is a partial index over the others.
A partition's rows are checked as it joins, and no statement waits for the build before the last has.

**Cost.** Definitions are in format 6. A restore scans the table once for each partition of a unique index, skipping the files that the partition's bounds rule out.

**Test.** `cases/partition-indexes.txt`. `RandomSchemasTest` now makes and attaches such indexes.

**Open.** `only-primary-key`: a primary key still holds for all partitions at once, since the table's files are sorted by it.

**The attempt.** The key was kept as a partial unique one until the last partition had joined, and the table rewritten then. The open case passed. But `pg_dump` puts a materialized view that groups by the key
between the table's key and its partitions', and its restore, which works today, failed with `42803`. It was not kept. The binder would also have to take such a key for primary, as would
`DROP NOT NULL` and the test for a second one.

Found by: a developer.
