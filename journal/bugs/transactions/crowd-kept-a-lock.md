# A waiting crowd kept one of its rows

**Problem.** A crowd of pieces that waits for a row was meant to hold nothing, which is what PostgreSQL shows for transactions that arrive later.
`CrowdedPiecesTest` was written to prove that, and its second script disproved it.

**Cause.** A crowd that had waited for one row and then met a second kept the first meanwhile, so that two busy rows could not starve it. It held none of its other rows.
So a session found a piece's second row locked and its first one free, which no timing in PostgreSQL gives. It could also get `40P01` through that row.

| Option | Outcome |
| --- | --- |
| Hold all the earlier rows | Not built. Each piece has other ones, so the crowd would again be a queue of holders. |
| Hold none, ever | Not built. Two rows that are both always wanted would never be free together. |
| Keep the row only while the next queue moves, and let nobody fail for it | Chosen. `NOWAIT`, `SKIP LOCKED` and `lock_timeout` wait for a borrowed lock, and it is given back after 200 ms of standstill. |
