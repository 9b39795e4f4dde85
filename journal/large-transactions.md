# Large transactions fold their parts

**Problem.** A transaction of 600,000 rows in batches of 1,000 never committed. The proxy held every row and the writer every lock, and sealing
turned them into files, which took longer than a commit id stays fresh, so each attempt started again. An upsert of 3 million rows had too many
locks, took the whole table, and kept an update of another row waiting for 16 s.

| Option | Why not, or why |
| --- | --- |
| Spill parts to the proxy's disk | The writer still holds each lock, and must be sent every part again after a flip |
| Lock the table past some size | Blocks rows that the transaction never touches, and can deadlock where PostgreSQL does not |
| Draft an upsert without locks and catch up, as a plain `UPDATE` does | Its rows bear on each other through unique keys, so one cannot be revisited alone |
| Merge the last parts into files, and trade their key locks for one claim | Chosen, for both. Runs merge by size, so each row is rewritten a logarithmic number of times |

What the trade must keep:

- A claim covers the keys that its change leaves different. Keys that came and went, and rows that were only locked, stay listed.
- A key with waiters keeps its own lock, since freeing it would let the first waiter in behind the claim.
- The folded part's base is a read point at which the locks were confirmed. The writer's own head would hide a rival's commit on a writer that has been replaced.

The first version merged without asking for memory: 80 transactions at once killed an engine with a 534 MB heap.

## Savepoints that stay

With a savepoint for each batch, each batch stayed a run of its own, and every look-up visited them all. Keeping 24 MB of such rows in memory
first was no cure, since a unique value is found there by scanning. Neither way loaded 150,000 rows in a minute.

Folding across a savepoint would need the locks to be parted again at `ROLLBACK TO`. But only look-ups were slow, so the parts and their claims
stay, and the engine merges a copy for its view after every twelfth run. On a busy machine 100,000 rows with a unique column then took 12 s, and 400,000
took 37 s, against 21 s without savepoints.

## Chunks and flips

Chunks were at first applied as the query gave their rows, so a flip ran the query again. Now the rows go to files first, and only applying them starts
over. Handing over the chunks that are done would need a running statement's locks to pass at a flip, and is not built.

A chunk told its predecessors' keys by comparing with the snapshot. That is wrong once another has moved a unique value since: it could be taken twice.
