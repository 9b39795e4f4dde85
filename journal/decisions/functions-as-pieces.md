# A stored function as one piece

**Problem.** A payment that was a stored function ran at about 55 a second. The interpreter is in the proxy, so the fee row was held for every later statement's round trips.

| Option | Outcome |
| --- | --- |
| Interpret in the proxy | About 55/s. It remains for every path that the chosen design cannot take. |
| An interpreter beside the writer, with ordinary locks | Not built. The row would be held for three draws and a commit, about eight trips, or 125/s at 1 ms. Every engine node would also need sessions, plans and rights. |
| Send predicted statements, and have the proxy's interpreter check the answers before the commit | Not built. It needs no second meaning of the language, but puts the interpreter into each batch's wait, and a wrong prediction runs the batch again. |
| Replay the interpreter on the answers after the commit | Not built. It could fail after the payment was saved. |
| Turn the body into steps with numbered variables and forward jumps | Chosen. The last step selects the result, so nothing runs after the commit. |

With 1 ms between all processes, on 32 cores, three runs:

| | Served a second | p99 in ms | p99 through flips |
| --- | --- | --- | --- |
| As steps, offered 2,500/s | All | 86, 33, 34 | 65, 174, 54 |
| PostgreSQL with two standbys and no pooler, offered 600/s on 32 connections | 404, 400, 414 | | |

Its best rate was not measured.

The writer decides only *where* a call stops. For a `RAISE` it sends the variables back, and the proxy's interpreter words the error, which is safe since nothing was committed.
Whatever has no step gives up, so a loop or a handler on a rare path does not slow the usual one. A call is unfolded afresh each time, from the meanings that the interpreter caches, so there is no second cache to go stale.

Calls over two writers [came later](guest-links.md#computing-each-step-once). The price is a second account of what a function returns. The comparison with PostgreSQL in `PieceAnswersTest` passed at once, yet a separate check then found five wrong results,
such as `(,)` for the NULL of an SQL function whose last statement finds no row.
