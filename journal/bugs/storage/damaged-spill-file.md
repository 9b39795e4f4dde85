# A damaged temporary file gave wrong rows

Found by: a model tester of the cluster's faults, by reading.

**Showed.** A word was changed in the file of a running sort, and 893,856 rows came back with it. A Parquet upload that was changed in the proxy's file loaded without an error.

**Cause.** Neither kind of file had a checksum.

**Fix.** Each spilled batch has a CRC-32C, which also depends on its place. A mismatch counts as a failed disk, and gives `40001`. An upload is read once more after its last row, and compared with the checksum of what arrived.

**Cost.** One pass over the bytes for each write and read. It was not measured.

**Not covered.** An upload that reads wrongly once, and rightly the second time.

**Test.** `DamagedScratchTest`, which failed before for both kinds.
