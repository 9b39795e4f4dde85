# Describing a table in a lake

**Problem.** Copying an Iceberg table's data files gave 220,000 rows where Spark saw 180,000, with two columns swapped. Deletes, field ids and partition values are in the metadata.
Engines must read such tables exactly, without Hadoop, and without parsing Iceberg's metadata for each query.

**Chosen.** A table is described once, as plain records (`LakeSnapshot`), and scanned from those alone.

| Question | Answer | Instead of |
| --- | --- | --- |
| Which deletes apply to a file? | `iceberg-core` plans the scan. | Our own rules for sequence numbers and partitions, which would have to track the library's. |
| How are they applied? | Both kinds become one bitmap for the file, which depends only on the file's record and so can be cached or stored. | Testing keys in every scan. That spares a second read of the key columns, but gives no exact count of rows and no cheap read by id. |
| How do partitions prune? | Each value becomes a fact about its source column: a constant, bounds, or a bucket. | Iceberg's expressions in each engine. With facts, a changed spec needs no code. |
| What marks a file's version? | Its ETag or time, checked at every read. Manifests have neither, so each new file costs one `HEAD`. | `If-Match`, which not every server heeds. |
| What type has a Hive partition? | That of the column in the files, if they have it. Otherwise `bigint` or `date` if every value prints the same in it, and else `text`. | Spark's rule, which reads `007` as 7. |

A folder that belongs to Delta Lake, Hudi, Iceberg or a Spark stream is refused, since only their logs say which files count.

**Avro's reader takes a file that was cut within a block for a shorter one.** A cut manifest list would so have been a table with fewer files. Each Avro file's framing is now checked first, and a manifest's length against its list.

**A wrong guess.** After a partition's source column was dropped, the test of deletes found rows that should have gone. The guess was that the library reads such partitions as NULL, and specs that knew every
past field were built. They changed nothing. The library reads old values rightly, but *writes* NULL as the partition of a later delete, and its own planner then does not apply that delete either. The reader follows the planner.

**Refusing version 3 does not keep defaults out.** PyIceberg writes a new column's `initial-default` into a table of version 2, and reads it for older files. Those rows were NULL here, so a field now carries that value.

**`iceberg-core` 1.12.0 misreads a partition of the type `fixed`.** It takes the first byte for a length, so `0241` came back as `41`. Such a snapshot is refused until the library is mended.

**PyIceberg 0.11.1 is no oracle for a NULL map of structs,** which it reads as an empty one. The file has a NULL.

## Size

A table of 200,000 empty files in 41 manifests, with bounds for 11 columns, on a local disk and three cores:

| | First description | The next, with ten more files | With a heap of 1 GB |
| --- | --- | --- | --- |
| Keeping the library's tasks until all are read | 6.3 s | 3.4 s | Out of memory: each task parses and keeps its own schema |
| **Converting and counting each as it comes** | 5.5 s, 5.9 s | 2.6 s, 2.1 s | Works |

The result takes 340 MB, mostly boxed bounds, so the catalog needs a denser form. Every manifest is read again for each snapshot. On S3 the first description adds one request for each file, 64 at a time; that was not timed.

**Left for later.** A file of positions that covers a partition is read again for each data file, with pruning by path. The manifests being read, the library's index of deletes and a folder's listing are not counted as memory.
Damage inside a compressed Avro block is left to the library.
