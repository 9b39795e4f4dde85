# The busier writer leads a piece, and asks its partner first

**Problem.** [In three zones](../runs/three-zones.md), writes to the busiest table waited for seconds from 35,000 statements/s on, while its writer's machine was half idle.
Only a fifth of the peak day's transfers go statement by statement, which should have left the row free most of the time.

But a transfer's other table is any of 40,000, so with three engine nodes two in three [pieces](one-piece-commits.md) had two writers. The table with the lower id led.
As a partner, the busy row's writer kept the row until the outcome. As the leader, it kept the row while it asked, and its lane served one partner at a time.
The count of round trips had not shown this, since its piece stayed within one table.

## What was tried

The simulation now also counts transfers from one row into many tables on the other engine. Cells are trips from one commit to the next, with 16 clients. Each row adds to those above.

| | All in one piece | A fifth statement by statement |
| --- | --- | --- |
| *Each client with a table of its own* | | |
| Before | 3.0 | 3.3 |
| The busier table's writer leads, asks its partner before it locks, and has a lane for each pair of tables | 2.0 | 2.9 |
| A piece waits 30 round trips longer before it falls back to single statements | 2.0 | 2.8 |
| A piece that must wait does not tell its partner so | 2.0 | 2.8 |
| *Clients going round 48 tables, as the test does now* | | |
| Before | 2.5 | 3.3 |
| All of the above, and a lone piece lets go of the row after its first two waits | 0.3 | 2.6 |
| No check for a flip after a piece's turn | 0.3 | 2.0 |

The 0.3 is set by the clients, not the row. With three clients, who mostly meet tables that are new to their proxy, the two columns went from 6.3 and 3.6 to 3.3 and 2.0.

We had expected the first step to give nearly zero, and the next two were wrong guesses about why it did not. They stay, because one spares a waiting piece a trip, and the other
keeps pieces from becoming holders where a single transfer takes 50 ms. A trace showed a convoy. A piece that had waited kept the row while it asked its partner again, so the next one had to wait too.
Its turn then counted as long, which made the next holder ask the catalog about a flip.

A piece with several tables on one writer now also fetches its rows before it locks any, if its proxy has not written them all lately. That was not measured.

## What is left

The floor of the second column is 0.8. While a queue never emptied, each piece still held the row for one trip, at its third turn. [Taking turns together](turns-together.md) later ended that. A piece could also keep the partner's locks while it waits, and so need no trip.
That was not built: a transfer that goes the other way between the same two rows would then stall the whole queue until the piece gave up.

The model needed no change, as its two writers already take their locks in this order.
