# `check` and `blob add` ended blob nodes

Found by: a model tester of the operator's tools.

**Showed.** With 1.4 GB of 1 kB rows and blob nodes of 256 MB, `check` ended two or all three of them. So did adding a node, and the controller's own repair.

**Cause.** Eight groups were scrubbed at once, and each scrub held a whole file of 24 MB twice. Reads, copies and writes also held each object twice, and only waiting puts were counted.

**Fix.** `ObjectFile` reads and writes 512 kB at a time, and a scrub keeps none of it. Reads of over 256 kB take turns at an eighth of the heap (`ReadMemory`). Repair copies one object at a time for each 128 MB of heap, up to four.

**Cost.** A node of 256 MB repairs two objects at once each way, and not four. Long reads may wait for each other. No format changes.

**Test.** `LargeObjectsTest`, whose scrubs and reads both ran out of memory before.
