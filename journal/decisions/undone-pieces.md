# A piece that is rolled back, or lacks a parent

**Problem.** A transaction that ends in `ROLLBACK`, or whose foreign key finds no parent, leaves the [one-piece path](one-piece-commits.md) and holds the busy row statement by statement.
One such in a hundred about halves everyone's rate. A first prototype that answered them inside the batch acknowledged work that it had not saved. So the rules were modelled first.

| Option | Verdict |
| --- | --- |
| Answer at once, since nothing is saved | Its answers come from links that may yet be rejected, and from a writer that may be deposed (`NO_WAITING`) |
| Wait for the links before it, and send nothing to the log | A deposed writer answers from old rows (`NO_CONFIRMING`), and the serial that the client saw is given again (`NO_LASTING_DRAW`) |
| An empty link on the chain, whose commit draws the serials | Chosen. It costs what a saved piece does, and holds the row no longer. |

`testing/model/undone.pml` has two pieces, a client that inserts the parent and draws, a cancel, and a writer that is deposed without knowing. All 221,657 states hold. With three pieces the first model's search did not end in 100 s.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| The next piece does not see an undone piece's rows | `NO_UNDOING` | A fee that never was |
| A missing parent's key stays locked until the outcome | `NO_GLANCE` | The piece sees a later fee, and not a parent that came before it |
| The error takes the place of its statement's answer | `NO_REPLACING` | Unsaved work is acknowledged |
| Answers wait for the outcome | `NO_WAITING` | A serial is given twice |
| The empty commit is fenced | `NO_CONFIRMING` | The piece misses an acknowledged commit |
| It names the missing parent's table too | `NO_NAMING_PARENTS` | A deposed writer misses a parent that was acknowledged |
| It has an id of its own | `NO_OWN_ID` | The answers are lost, the proxy finds the id committed, and unsaved work is acknowledged |
| It is a link, and falls with those before it | `NO_EMPTY_LINK` | A dirty read |
| It draws what the client was told | `NO_LASTING_DRAW` | A serial is given twice |

The lock on the missing key is easy to miss. The parent *was* missing when the writer looked. But the fee that the piece read belongs to a link that had not committed by then, and the parent can commit first.

The first model lacked two of these rules. Its catalog rejected every commit of a deposed writer, where the real one does so only if another writer has committed to a table that the commit names.
And its answers were never lost. Both tables still have one writer here; for two, see [guest links](guest-links.md).

## As built

A failed piece had a commit of its own before, which waited for the chain beside it. It now takes the same way as any other, so that path is gone.
The writer says only which key lacked its parent, and the proxy words the error. A deferred key's error comes at the `COMMIT`.
A piece still goes statement by statement if two foreign keys of one statement fail, if the child may have been changed again, or if its table is partitioned.

Two mistakes were about a function's order of events. A `RAISE` right after the insert hid the key's error, and so did a failing `INTO`, which a model tester found.

## A slow neighbour

A waiting piece now counts as one of a crowd if its whole lane has over four waiting, or five sessions have come meanwhile. One batch uses the locks of all the waits that have been granted.
A piece that only *reads* a row which an open transaction has changed still leaves the path, since PostgreSQL would not wait there.

| Sales through one row, 64 clients, 1 ms, four cores, one run each | Before | After |
| --- | --- | --- |
| Pieces set aside for each commit, with 1% rolled back | 0.40 | 0 |
| Runs for each commit then; with none rolled back it is 1.3, of which 0.3 warm the other engine | 1.66 | 1.26 |
| Pieces set aside, with 1% statement by statement | 0.45 | 0.51 |

The machine's load rose from 35 to 79 meanwhile, and the same work ran at 636 to 1,379 a second, so the rates say nothing.
With 64 clients hardly a piece fell back before either, so **no gain was shown for the last two changes.** Only `PieceLocksTest` shows the first of them at work.
