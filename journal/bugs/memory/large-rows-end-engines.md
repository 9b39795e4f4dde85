# Inserts and scans of large rows ended every engine node

Found by: a model tester of limits (large rows), and one of lakes (large pages).

**Showed.** With heaps of 502 MB, three sessions that inserted rows of 25 MB ended both nodes of engine A, and each later flush of the table ended its writer again.
Sixty scans of ten rows of 2.5 MB ended all four engine nodes. So did one query with eight scans of a lake's pages of 50 MB.

**Cause.** Each large write is a run of its own. A merge or a scan decoded one page of every run before it gave its first row, and nothing counted those pages.
Pages of adopted files were counted, but only those of a statement's largest scan. A flush also rewrote every file of few rows, whatever its bytes.

**Fix.** [The decision](../../decisions/large-pages.md) has the design.

- `Overlay` decodes a large page only when its first key is due, and passes over a hidden row that has a page to itself.
- Each stream of a scan charges its pages before it makes them (`ScanMemory`), and a statement pays the sum. A look-up charges a large row.
- Decoding, and encoding that has no charge, take turns by size on each node (`CodingMemory`).
- Upkeep counts its pages (`MergeMemory`), and merges in halves when they do not fit. It leaves files of over 4 MB as they are, and can end a file between any two large rows.

**Failed tries.** The first version still ended the test's process in two ways. A page of small rows kept each large value that newer layers had laid over it, after those rows had been handed on.
And each level of a merge in halves put the large rows of two pages into one, so pages doubled.

**What that caused.** At first a scan took a turn from 512 kB of pages on, which one ordinary page passes. A model tester showed a read of five rows waiting 6 s and getting `40001` beside twelve reports.
Up to 6 MB are now counted without a turn, while the account has room. `WorkMemoryTest.aShortReadOfOrdinaryPagesIsCountedAndTakesNoTurn` failed without that.

**Cost.** A scan that holds over 6 MB of pages takes a turn, as other heavy statements do. A node's first parallel scan of very large pages may get `40001`, and later ones use fewer threads.
Many large pages whose keys interleave get `53200` until upkeep has merged them. Speed was not measured. No format changes.

**Not done.** Nothing slows writers when upkeep falls behind. Runs that pile up now cost time, and no longer memory for each.

**Test.** `LargeRowsTest`. All six of its programs ran out of memory before.
