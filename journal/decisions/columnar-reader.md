# One columnar reader for other programs' Parquet files

**Problem.** A lake's files must be scanned where they lie, about as fast as DuckDB scans them. There were two readers, and neither could. The table format's
needs its own page index and encodings. The one for `COPY` boxed every value, took only a local file, and knew no nesting, field ids or statistics.

## Which decoder

Both options were built behind one interface, `ValueDecoder`, so that all else is equal. Commit 11a8a519 has the one that lost: `parquet-column` 1.18.2's readers of
plain values, dictionary indexes and deltas. Levels and `DELTA_BYTE_ARRAY` stayed ours in both.

`ScanBenchmark` read 2 million payments of 11 columns on one thread, from the page cache, on a busy machine. The figures are nanoseconds a row: each run's best of five turns,
as the range over three runs that alternated. *Restricted* is all columns of one merchant in 50,000, which no statistics help with.

| File | Scan | Written here | `parquet-column` | DuckDB 1.5 |
| --- | --- | --- | --- | --- |
| DuckDB's: zstd, dictionaries | All | 103 to 157 | 111 to 166 | 68 to 107 |
| | Restricted | 59 to 65 | 79 to 116 | 52 to 76 |
| | A decimal with a dictionary | 2.6 to 3.5 | 4.5 to 6.5 | 2.4 to 3.0 |
| | A plain `bigint` | 12 to 16 | 11 to 16 | 11 to 15 |
| PyArrow's: Snappy, dictionaries | All | 100 to 159 | 132 to 150 | 60 to 78 |
| | Restricted | 54 to 78 | 66 to 96 | 41 to 49 |
| | An `int` with a dictionary | 2.4 to 3.8 | 4.9 to 7.0 | 2.8 to 3.7 |
| | Text of 100,000 values | 41 to 56 | 43 to 57 | 21 to 30 |
| PyArrow's: deltas, no codec | All | 60 to 89 | 86 to 99 | 51 to 58 |
| | Restricted | 22 to 38 | 40 to 67 | 33 to 48 |
| | A decimal as deltas | 2.4 to 3.6 | 5.8 to 6.1 | 2.6 to 3.8 |

The library takes about twice as long for packed integers, and the same wherever the codec or Java's strings dominate. On whole scans the ranges overlap or touch, so speed alone
would not have ruled it out. **Damage did.** With the library, the fuzz test of 130-row files ran a heap of 3 GB out of memory: `RunLengthBitPackingHybridDecoder` allocates what a run's header claims.
A node exits then. Checking every run's header first is most of a decoder. The decoders here are about 570 lines, and allocate nothing by a page's counts.

A whole scan takes 1.2 to 1.7 times as long as DuckDB's, and a restricted one 0.7 to 1.3 times, comparing the best runs. Much of the gap is a `String` or a `UUID` for each value, which the kernel's vectors need.
This is the cold cost. Nothing caches decoded pages or footers yet, and a warm scan needs that to be level with DuckDB.

Reusing one array for a column's decompressed pages, and checking ranges by sign bits, were tried together. The gain on whole scans was within the noise; they were not measured apart.

## The table format's pages

They now go through the same decoders, and `PageDecoder` only packs the result for the cache. Nanoseconds a row, the best of 400 turns over pages of 1,024 rows, in three runs that alternated:

| | Key | `int` | Decimal | Date | Short text | Long text | `bigint` with NULLs | Sum, each run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Its own decoder | 2.1 | 3.2 | 3.2 | 2.8 | 27 | 46 | 7.3 | 104, 92, 93 |
| Shared | 2.1 | 3.5 | 3.5 | 3.1 | 28 | 46 | 6.6 | 93, 96, 119 |

Deltas lose 0.3 ns, since unpacking and adding up are now two loops. That is paid once, as a page enters the cache, so a warm query pays nothing. TPC-H was checked for its answers, and not timed.

## The shape

| Choice | Why |
| --- | --- |
| Every stored value is a `long`: a number, an index, or a place and a length | NULLs, deletes and filters are then one loop for all types, before anything is boxed. |
| A batch ends where any column's page does | No vector is pieced together, and a page's size bounds a batch's memory. |
| A value is converted only if its row is wanted | A deleted row with nanoseconds or bad UTF-8 must not fail a scan. So a dictionary is boxed entry by entry. |
| Nested values are built one at a time | They become lists and jsonb text, which are boxed anyway. |
| Floats have no upper bound | Writers leave NaN out of their statistics, and here it is the greatest value. |
| Bounds of bytes count only if the footer names their order | Early writers compared them as signed. |

## What the fuzz tests missed

They change bytes of small files, so they never made a sound file that is costly. Files that were written to be so found two faults, and a comparison with a4f7e0ac a third.

| File | What happened | Now |
| --- | --- | --- |
| 311 bytes: a list of 400 strings of 100,000 control characters, into `jsonb` | The proxy ran out of heap. Memory was reserved by the value's size, and its JSON was twelve times that. | The growth is reserved before the text is made. |
| 650 KB: a struct of 30,000 fields, and as many marks in the footer | It ignored its time limit, since each leaf went through all the marks. | They are read once, and it is answered in 0.2 s. |
| 12345.67 as `decimal(5,2)`, which PyArrow writes and reads | `22003`, though a4f7e0ac loaded it | `COPY` goes by the column's precision alone. A lake's scan still refuses it, since its plan trusts the type. |
