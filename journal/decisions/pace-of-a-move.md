# The pace of a move

**Problem.** The short p99 rose 1.6 to 2.5 times during a move, and 23 times during a move back under load.

## What each second showed

On a machine of 32 cores, each second's p99 was set beside the processor time of each role, its compilers and its collector, and the statements that missed a batch. No profile or trace was taken.

| When | What happened | What was changed |
| --- | --- | --- |
| The rehearsal's first 4 s | B's compilers took 6 to 8 cores at 20,000/s, and the p99 was 20 to 40 ms in place of 9 | `Ramp` starts at 100 statements a second for each node, and grows by 15% a second. The rehearsal stops while clients wait longer than usual. |
| From the first large waves on | At 2,500/s, up to one statement in fifty found that B lacked its plan. The rehearsal took one read in three, and ended early. | Plans that B lacks are rehearsed first, and until the move ends. |
| Four waves a second | B compiled its locks and commits, which no rehearsal reaches, on up to 6 cores | Waves come a second apart, and have at most a thirty-second of the tables. |
| A move back | Every table came to A within a second, and A's compilers took 7 cores | The rest after a wave follows the load, and waves wait for calm. Both stop after 30 s. |

`Pace` now also watches the p99, where a busy row's queue shows. Waits that outlast a hold no longer count as usual once they are over. Neither has a gain measured by itself.

## Figures

The builds ran in turn, and no answer was wrong. The old one is d6314d952. The new ones also have the few other changes that followed it. Cells are the short p99 in ms, before and during the move.

f02a4a68a has all but the third change. These are single runs with 10,000 tables and a tenth of the rows, on a quiet host.

| | Old | f02a4a68a |
| --- | --- | --- |
| 2,500/s | 4.9, 7.4 in a move of 26 s | 4.7, 6.1 in 32 s |
| 20,000/s | 9.2, 22 in 28 s | 9.0, 11.7 in 35 s |
| The same: the worst of the rehearsal's seconds, which shows the ramp | 40 | 11 |
| The same: statements a second whose plan B lacked | 13.5 | 0.6 |
| The same: within 1 s of a flip | 15 | 19 |
| Back to A at 20,000/s, which shows the rests | 10, 122 in 0.6 s | 11, 18 in 4.5 s |

e102a6ee2 has all four. This is the main job at its full size. The host withheld 0.6 to 2 cores in the runs with a star.

| | Old | e102a6ee2 |
| --- | --- | --- |
| 2,500/s | 6.3, 11.3*; 5.5, 7.4; 5.7, 7.8 | 7.8, 10.7*; 5.0, 6.7; 17, 11* |
| Within 1 s of a flip | 13*; 10; 11 | 13*; 8.9; 12* |
| Statements a second whose plan B lacked, of which about 3 occur with no move | 25; 22; 22 | 1.8; 2.6; 2.2 |
| The move, s | 57; 47; 56 | 89; 81; 89 |
| Back to A at 20,000/s, one run | Seconds behind before it began, with 8 cores withheld | 10.6, 26 in 17 s |

**At 2,500/s and full size no gain in the p99 is shown.** It rose 1.32 times in the one quiet run, against 1.35 and 1.38, and the move took 30 s longer.
We had expected the missing plans to matter, but nine in ten of the slowest statements are writes, before the move and during it. The slower waves have no gain measured by themselves.
They were kept for high rates, where the last waves were the worst seconds of f02a4a68a, at up to 40 ms. That was not timed again.

## What is left

- At 2,500/s the median write is a third slower throughout a move. We infer that a table's first write on B pays for asking its old writer for the locks, and that preloading takes its share.
- A move back still raises the p99 1.6 to 2.4 times. Its first seconds meet an engine A that lacks the newer plans and compiles again.
- Each wave changes the definitions, which sends about 3 ms of the fleet's statements to the general path. The first change after a still spell costs several times that.
  Quiet records would avoid it, but `turntable.migrations` would lag. They were not built.
- A write that goes by an earlier read point meets the fence after its table's flip. That is about one short statement in a thousand.
