# Readers keep their table locks in the proxy

**Problem.** Many drivers put every read in a transaction. Such a read took its read point, asked the table's writer for `ACCESS SHARE`, took another read point,
ran, and freed the lock: 7 round trips with its `COMMIT`, where 3 would do. It could neither start early nor use the result cache. If the transaction also wrote, its commit locked
the table again, which added 4 trips while its rows were held. A lone read took no lock at all, and so did not wait as PostgreSQL's does.

## Options

| Option | Outcome |
| --- | --- |
| Ask the writer beside the read point | Not built. It leaves two messages to one node for each read, and a lone read would depend on that node. |
| The locker logs *wanted*, waits at each proxy for its readers, and logs *granted* | Modelled first (122,000 states), and not built. There would be two kinds of wait. The new one would need its own `NOWAIT`, time-out, queue order, listing and deadlock reports, and sequences, which work that way, still lack a queue order. |
| The locker logs a mark, and each proxy **passes its readers' locks on to the writer** | Chosen. It is PostgreSQL's own fast path for weak locks, with the log in the place of shared memory. All waiting stays in the writer's queue, so no code on an engine changed. |

A lock is passed on under the reader's own owner and step. So its later requests pass the queue, `ROLLBACK TO` frees it, a flip hands it over, and the deadlock detector sees it.

A commit that writes must not apply if a failure let a locker past. `RequireUnchanged` would have done without a new kind of change, but any temporary table would then
refuse such commits. Marks under the table's own entry would keep it from being dropped while a second locker waits. So they have a parent that is no entry, and the commit requires
that it has no children. `RequireTrusted` keeps the rule that a forced flip refuses readers who write. If a condition fails, the commit takes the old way.

## Gain and cost

| Round trips, in the simulation | Before | After |
| --- | --- | --- |
| A read in a transaction, with its `COMMIT` | 7 | 3 |
| A read, then an ORM's lock, insert and update | 23 | 17 |
| The same, from one holder of a busy row to the next | 13 | 10 |

A schema change pays two more commits and a message to each proxy. A drop marks all its tables in one commit. A frozen proxy costs it a second, once.

## The model

`testing/model/readers.pml` has a reader, two lockers and any two failures. All 67,000 states hold.

| Rule | Taken out by | What Spin then finds |
| --- | --- | --- |
| The mark is logged before proxies are asked | `NO_MARKING_FIRST` | A locker passes a reader |
| A reader that sees a mark asks the writer | `NO_HEEDING_MARKS` | The same |
| A proxy that was asked keeps no lock on older entries | `NO_REMEMBERING` | The same |
| A reader takes a new read point if a locker has come and gone | `NO_NEW_READ_POINT` | `40001` with no fault |
| Each statement looks for an exclusive commit | `NO_CHECK_BEFORE_ANSWER` | A reader whose proxy was silent sees the change |
| A commit requires no such commit, and no mark | `NO_CONDITION_ON_COMMITS`, `NO_CONDITION_ON_MARKS` | A write that the lock should have held off |
| A commit that meets a mark tries again under a lock | `NO_SECOND_ATTEMPT` | `40001` with no fault |
| The locker's commit requires its own mark | `NO_OWN_MARK_AT_COMMIT` | It misses a reader's write |
| The lock is freed before the mark is dropped | `NO_FREEING_FIRST` | A locker passes a reader |
| A flip hands locks over | `NO_HAND_OVER` | The same |

## Wrong at first

- The locker's own commit dropped its mark, to save a commit. The scenarios and 300 generated interleavings passed. Spin found that a reader could then keep a lock while the writer
  still had the locker's. A second locker's attempt to pass that reader's lock on was refused, and the lock was lost.
- A kept lock outlasted a forced flip, which frees all others. It now notes its epoch.
- A lock counted as passed on when its table had no writer to take it. The locker waited for the next writer, which knew of no reader. The proxy now answers that it has not
  passed the lock on, and is asked again.
- In a proxy's first 1.5 seconds, before all lockers know of it, a reader's lock was only at the writer, and died with it. It is now kept in the proxy too.
  One failure of `LostLocksTest` led to both of these; `ReaderScenarios` repeats each.
