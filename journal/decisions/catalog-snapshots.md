# A snapshot that stops no one

**Problem.** Runs of the main job had one or two waits of 0.1 s before the move began. Forced snapshots of 12,000 tables had held the state's monitor for about that long, and every read point needs it.

**How we knew.** We loaded a member's snapshot of 40,000 tables into a new JVM, and timed one thread's read points while another did each job three times. The first time is the one that
counts, since a member runs this code too seldom to compile it. These are the longest waits in ms, from three JVMs of each build in turn, on four crowded cores.

| Job | Before: first time | Third time | After: first time | Third time |
| --- | --- | --- | --- | --- |
| A snapshot | 100, 63, 43 | 70, 31, 24 | 0.0, 0.5, 0.4 | 0.6, 0.5, 0.3 |
| Finding the largest tails, which the controller does each second | 0, 2.2, 2.0 | 0, 3.2, 3.8 | 0.1, 0.2, 0.0 | 0.1, 0.1, 0.1 |
| A flip of all tables | 171, 86, 69 | 29, 26, 19 | 3.0, 2.1, 3.5 | 3.4, 0.0, 0.1 |

The old snapshot's comment said that it copied only references. It did, but by walking linked hash maps, and then it looked at every entry and table to size the chunks. That is several cache misses for each, in the interpreter.
All members did so at the same index, so no majority was free either.

## Options

| Option | Verdict |
| --- | --- |
| Copy in slices, and let commands in between | The copy must then keep each value that a command replaces. Not built. |
| Persistent maps | A snapshot would be free, but each commit would copy a path of a tree. Not built. |
| Keep the values in one array, and copy that (`IdMap`) | Chosen. It is one move of 320 kB, which is as quick in cold code. The writer's thread cuts the chunks. |

A large flip is worked out on a copy of that array, which then takes the old one's place. The first try kept a list of the new states and stored them one by one under the monitor.
That loop alone took 8 to 17 ms in the interpreter. Commits still wait for a flip, since they follow it in the log. While an entry of over 4 kB is open, no network thread applies entries, or its read points would wait all the same.

## The write

Each member takes its snapshots at its own 75 to 100% of the limits. The writer rests for twice as long as each chunk took, unless another snapshot is due or the member is stopping.
The Raft library insists on a snapshot at fixed indexes, which are the same on all members. That one now stays in memory. We did not time these by themselves.
