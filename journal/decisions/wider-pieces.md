# Isolation, savepoints, earlier reads, scans and advisory locks in a piece

**Problem.** Each of these sent a whole transaction statement by statement, which cost a sale 7 to 50 times its rate. Under `SERIALIZABLE` most attempts were then refused too.

**The rule.** A piece happens at one instant, and its client has heard nothing of it. So whatever a transaction rests on can come along if it can be said as a lock that lasts until the outcome,
or as a condition of the commit. Whatever would need a part of the piece to be undone gives it up.

| Feature | Comes along as |
| --- | --- |
| `SERIALIZABLE` and `REPEATABLE READ`, with no snapshot yet | Its glances at the keys that it only read, kept until the outcome |
| A scan of at most 128 rows | The table's lock in `SHARE` mode. If a writer is open, the piece gives up, as at a changed row. |
| An advisory lock whose key the proxy can compute | One more key lock, on the table of advisory locks |
| Earlier plain reads | The conditions that a proxy's own commit has for readers' locks that nobody has wanted |
| A savepoint | A mark on the steps under it, whose errors give up, like those under a function's handler |

## Reads under SERIALIZABLE

Running at one instant is not enough. Other serializable transactions take their places in the log's order, and a piece's commit reaches the log later than that instant.
A transaction that read what the piece writes could change what the piece read, and commit first.

| Option | Verdict |
| --- | --- |
| `RequireUnwritten` on the keys or the table's version, as the general path has | Not built. It would take the chain's own earlier links for conflicts, and each rejection ends the chain for all the pieces behind. |
| An empty link in each table that was read | Written first, and dropped before it ran. Every link is a version, so a table of prices would get thousands a second and lose its cached results. It is used only at a partner, whose later batches share the earlier ones' locks. |
| Keep the glances until the outcome | Chosen. The pieces of a batch share one owner of locks, so a key that has no link behind it is also barred to the later ones. |

`testing/model/isolated.pml` fails without the keeping, the barring, the hand-over of glances, or the trace. It has one writer, and was written after the code.

The price: a piece that writes a row which a serializable piece has only read waits for that one's commit, about two trips. A row that every payment reads and many also write is therefore slow, though still quicker than before.

## What was easy to miss

- **A deadlock that no detector sees.** A waiting piece is said to hold nothing, but its transaction may hold a reader's lock in the proxy. Such a piece leaves a crowd after half a second.
- **A savepoint after the commit.** The proxy answers statement by statement after the piece has run, and a cancel could fail one of those. `ROLLBACK TO` would then go on from work that was never kept. So a piece that has run takes the savepoints with it.
- **A failed piece keeps its draws.** An error under a savepoint must be given up at the writer, before the commit. Running it again from the proxy would leave a gap.
- The table of advisory locks joins no group of tables, since all applications share it. It is often the piece's second writer.
- A write with an aggregate in a subquery was kept out of pieces for its saved rows. The first concurrent test passed with no piece in it, which only the count showed.

## On real processes

Twenty clients mixed serializable pieces, stepwise transactions and snapshots on three small tables, through flips, kills and freezes. Their record had no dependency cycle, though under `REPEATABLE READ` it has one within a second.
That does not show that the barring is needed, which still rests on the model.

A piece that finds a row or a table being written gives up, and can then be refused like any other transaction. Other pieces cause that too.
Where each of 18 clients read one of 24 rows and wrote another, 15% of the attempts got `40001`, and 27% when a fifth of the reads were scans.

## Left out

`pg_try_advisory_xact_lock`, a key that the piece computes, `ROLLBACK TO`, and a serializable transaction whose first read came in an earlier trip.
Such a transaction can be refused on every retry while pieces keep changing its row (`outrun-by-pieces`). `Locks.reserve` could keep the row for its retry, but would stall the row for each client that does not come back.
