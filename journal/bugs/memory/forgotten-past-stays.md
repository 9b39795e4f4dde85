# What the catalog had forgotten stayed in its heap (B220)

**Showed.** Temporary tables of 1 MB ended one member after another with `OutOfMemoryError`.

**Cause.** `RunQueue` left up to 4,095 removed elements in an array that snapshots share. A redefined table's former state also shared its tail's array, and so kept later commits that nothing counted.

**Fix.** A queue of large elements copies its first run once 1 MiB lingers there. A former table gets its own copy of the tail's list.

**Cost.** A copy of up to 4,096 references for each MiB forgotten. The outcomes of commit ids are still bounded by count, not by bytes.

**Test.** `FreedMemoryTest`.

Found by: a model tester of the catalog and storage.
