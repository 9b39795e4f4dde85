# Each statement's speed

**Problem.** A dashboard went from 61 to 150 ms at its move, under the verdicts `ready` and `done`. Only each engine's overall median was watched.

## What a row is

| Option | Why not, or why |
| --- | --- |
| One for each text, as in PostgreSQL | 40,000 similar tables would push each other out of 5,000 rows |
| One for each drift shape | Two unrelated tables with equal column types would share a row, and each unlifted literal would get its own |
| By text, folded once a ninth similar table comes | Chosen. A small schema looks as it does in PostgreSQL, and a large one stays bounded. |

Plans made from one template share a reference to their row, so a run costs no look-up and no lexing. One run in 64 does go through the cache, which
would otherwise evict the busiest statements as unused. Readers ask every proxy. Sending counts to the controller would have outlived a proxy's restart,
but costs every proxy work four times a second whether or not anyone looks.

## What counts as slow

Times at the proxy compare different moments and loads, and exist for B only after the move. A sample runs the same values on both engines beforehand, on
the thread's processor clock, which a busy machine hardly moves. But B's first run also compiles and loads, and a shape may get no second sample for minutes.
So a slow sample is repeated at once, up to three times, and the best counts. Cold code can still lose tens of milliseconds, hence the floor of 50 ms for a pause.

I expected the dry run to find a recent run on offer for each shape. It often does not: runs are offered only once the shape has passed, and the result cache answers repeats.
So each shape keeps its first run.

## The pause is off until a ratio is set

The ratio was ten by default at first. But real Spark's samples are charged their elapsed time, so its short statements can be expected to pass every limit.
One sample with unusual values also stands for its whole shape. Either would have stopped a script that runs `migrate` and expects the tables moved.
Exempting Spark alone would have left the second. This was reasoned, not measured. The lists of slow statements are always on.

## EXPLAIN ANALYZE

Running the statement again as a sample would have shown a write's second effect, not its first. Instead the real run gets a plan of its own, with meters.
The engine keeps the figures until the proxy asks, since sending them on the way would hold up a table's writer.

Its first version showed no steps on B, whose wrapper hid the kernel's planner. An early read also had to be ruled out, as it starts under the session's terms and not the statement's.

## Cost

With `pgbench -S -M prepared` at 1,570 statements/s on three busy cores, 21 of the proxies' 6,022 profiler samples were in the counting code: 0.35%. That is one run.
