# The cases on other paths

Each case was played by eight detours, on both engines and on PostgreSQL 15.20, on four busy cores.

| Build | Replays | Same | `0A000` | Different, or over a minute for a step |
| --- | --- | --- | --- | --- |
| fd38b102, with its own cases | one in eight | 608 | 2 | 7 |
| 2437e8ae | all | 5,344 | 24 | 66 |

On fd38b102 the differences include a `WITH` query that ran twice (B166). Of those on 2437e8ae, the worst were [a delete that a piece left out](../bugs/transactions/piece-read-saved-rows-as-empty.md)
and [a row that an update missed](../bugs/triggers/moved-row-behind-own-key.md). Four came from plans that PostgreSQL's functions keep too long, so the oracle now plans each call anew.
`replays-left-out.txt` has those that remain. So the replay is not yet free of differences. Most refusals are writes with a locking subquery, on a table with a function in a check.

Of 800 generated scripts from seed 128, without crashes, three differed: two by a `0A000`, and seed 404 because a query of stable functions took its one snapshot after a wait for a lock, and not before.

After the fixes, the three detours with stored code were played again, about 2,100 replays. That added six to the list. Of the other five, only about 700 were played again.
