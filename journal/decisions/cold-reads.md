# Fewer requests in a row to a slow store

**Problem.** With 30 ms added to each blob request, a cold table's first read must take 100 ms, which allows three requests in a row.
By the code, a read of the largest table made five (three manifests, a page index, a page), and then as many again for each newer run.
We did not time that version.

**What we chose.** [Storage](../runs/figures-of-parts.md#storage-at-scale) has the figures.

| Change | Saves | Costs |
| --- | --- | --- |
| A file is fetched whole if 100 MB/s would bring it within one request's time | the request for the index | up to 8 MiB for one row |
| Runs, and the first three files of a range, are opened side by side | all but the slowest run | files that a `LIMIT` would not have reached |
| Manifests hold 2,048 entries in place of 256 | one level | 400 kB to decode |

The first two follow a measured request time, so blob nodes on a fast network are asked for as little as before. The estimate falls
at once and rises slowly, since a busy node must not answer its own slowness by fetching more.

With the first two changes, one row of a 4-million-row table took 89 ms, and the median over 76 tables 81 ms, on a shared machine.
A table of more than 2,048 files needs three requests, which leaves 10 ms for all the work: the largest of 50 GB took 98 ms
for a row, and 119 ms for 100,000. A range over more than three files of a run
needs more.

**Pruning by a scattered column** must look at every entry. Decoding each entry's bounds took 5.5 ms for 20,000 files. A cached
manifest now keeps a column's bounds as two arrays, and 200,000 take 4.1 ms on the same shared machine.

**A restart** misses its goal of 5 s: it took 24 s on four cores. It reads only the manifests that the first statement needs, and the
limit is starting ten JVMs. An empty cluster already takes 41 s of processor time to come up, 3 to 5 s for each node, and took 6 to 7 s
on 20 shared cores. Without the optimising compiler that was 26 s of processor time, and without bytecode verification 31 s. We kept
neither: one slows all later work, and the other drops a safety check. An archive of loaded classes is untried.
