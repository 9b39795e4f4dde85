# `migrate` and `restart` waited for ever for a frozen node

Found by: a model developer, by reading.

| Command | Waited for | Now |
| --- | --- | --- |
| `migrate` | A frozen proxy's answer | It connects again after 15 s. |
| `migrate` | A controller or a catalog that is down | It fails after two minutes, and says that the move goes on later. |
| `restart` | A frozen controller to stop, for a day | A process that was asked to stop, and uses no processor time for 15 s, is killed. |
| `restart`, `node start` | A blob node that froze while it copied files | They fail after 15 s. This has no test. |

A dry run and the subscription commands still wait while their own proxy is frozen, as any client's long statement does.

**Cost.** `migrate` sends one more query with each look.

**Test.** `FrozenNodesTest`.
