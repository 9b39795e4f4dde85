# Choosing a statement's route once

**Problem.** At a4f7e0ac the way that a statement ran was chosen again at each run, in five classes. Each shortcut had its own list of what it could not bear:
early reads, the result cache, early writes and pieces. A new kind of session state was therefore allowed by all four until somebody remembered to forbid it.
The result cache skipped the code that notes a need of engine A, and so the console said that A could be turned off while jobs still needed it (B256).
Batches would have been a fifth such list, on the path that most statements take.

## What was built

| Part | What it is |
| --- | --- |
| `PlanRoute` | A plan's `Path` and its `Shortcut`s, worked out once from its needs. Plans of similar tables share one. `EXPLAIN` prints it. |
| `Path` | Six general ways to run. Each lists the needs that it meets, and a plan takes the first that meets all of its own. |
| `Condition` | Nineteen things that can be unusual about one run. Each shortcut lists those that it allows. |
| `Frame` | What one attempt runs under: an immutable `SessionState` (role, settings, clock, cancellation, deadline), its snapshot and its conditions |
| `Reruns.repeat` | The one loop that starts work again. Queries, writes, schema changes, index commands and lock requests return to it. |

The packages `execution` and `trigger` no longer know `Session`, and a test keeps it so.

## Options

| Option | Verdict |
| --- | --- |
| A sealed interface with a record for each path, which holds the code that runs it | The records had no data of their own, and plans are shared by all sessions while the code belongs to one. An enum gives the same exhaustive switch. |
| One route for each plan and kind of call, so that cursors get theirs too | How rows are fetched is known only at `Execute`. It stays one question in front of the switch (`RowByRow.asFetched`). |
| One frame for the whole statement, used by all its parts | Wrong. In PostgreSQL a `SET` in a routine or a trigger holds for the rest of the statement, and a cursor's later fetch has the session's present zone. A part that may run after a routine takes a new state from its `StatementHost`. |
| Attempts that return a rerun as a value from every level | The cause is found up to ten calls down, in code that also serves samples and rehearsals. It is still thrown, and is caught for a repeat in one place. |
| Pass the deadline down in each request | Not done. A cursor's request outlives its statement's deadline, so the dispatcher still takes the thread's. The frame's decides whether another attempt follows. |

**A wrong guess.** The first version had a path for reads that call functions, beside one for reads of the session. The test of `EXPLAIN` showed that no plan could take it, since a call of a routine is a use of the session.
They are one path.

The main job is [as fast as before](../runs/right-first.md).

## What changed for users

An early write was a try in front of the retry loop, with its own handling of errors. It is now the loop's first attempt. A cached answer passes through the same record as a run (`DriftGuard.noteAnswered`).
`NeedsTest.aCachedAnswerCountsAsARun` failed before that, for a read forced to A and for one that B cannot run.

## What is left

`command`, `protocol`, `routine`, `planning` and `piece` still hold the `Session`. They are the code that changes it, or that binds under it.
Twenty-four other places, of 31, still catch a `RerunException`, to undo something or to give up a chore. Only `EngineCalls.dispatchPart` and the commit's own back-off send anything again.
