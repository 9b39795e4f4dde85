# Ordinary loads ended a proxy

Found by a model tester of clients.

**Showed.** 80 loads of 1.5 MB, eight with rows of 10 MB, or one small load into `char(100000)`, filled a heap of 384 MB.

**Cause.** A load's buffers and the blocks that it parsed ahead were bounded by their input's size, and charged to no account.

**Fix.** The input buffer and the first chunk are charged. Blocks are parsed ahead only in memory that is free, and only up to 1 MB of values each. A load of over 64 kB is a heavy statement.

**Cost.** On a small proxy, loads beyond some dozens wait, and may get `40001`. A model tester of this fix found that of four loads with rows of 10 MB, two or more are now refused on 384 MB, where all loaded before. Eight ended the proxy, so the charge stays.

**Test.** `ManyLoadsTest`. Its first draft passed without the fix, on a larger heap.
