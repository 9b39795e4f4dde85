# Two overlapping large writes killed an engine node

**Showed.** An `UPDATE` of 1,500,000 rows that waited for another ended its node with `OutOfMemoryError`. With fewer or wider rows it had not finished after 50 s.

**Cause.** A round of [catching up](../../decisions/long-writes.md) held every row that others had changed, uncharged, and looked the keys up in hash order, so each look-up decoded a page.

**Fix.** Rows are patched as the history gives them, a chunk at a time, and full chunks go to files (`Patches`). A row that stays at its key or is gone takes a bit. A key without a row gets a listed lock. If over 10,000 such keys
are a quarter of the draft, pass 250,000 or find no memory, the change is written again without them. Only rows that were given another key are kept, and they are charged.

**Cost.** The second write still looks each row up four times while it holds its claim: 61 s for 1,500,000 rows, on three cores of a loaded machine, against about a second with no overlap.
Rows that moved take about 600 bytes each. At first 200,000 of them got `53200` on a heap of 720 MB. Now a write that meets over 20,000, or finds no memory for them, starts over in chunks.

**Independent try.** At first any 10,001 such keys had the change written again. That held the writers of a table of 2,000,000 rows back for 20 s, where listing the keys takes half a second.

**Under frequent flips it never ended.** Three updates of the same 50,000 rows, with five flips a second, gave no answer in 70 s. Each new writer began to catch up from the start.
A write that a second flip overtakes after 1,024 revisited rows now goes over to chunks, which keep their progress. It computes its rows once more for that.
`OverlappingWritesTest.flipsThatComeFasterThanItCatchesUpMakeItGoInChunks` outlasted 200 flips before.

**Test.** `OverlappingWritesTest` and `cases/two-large-writes.txt`. Both are far below the size that filled the heap.

Found by: the tester of the core.
