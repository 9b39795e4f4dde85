# The console's alarms were out of view, and a move replaced a paused one unasked

Found by a model tester of the console, on a4f7e0ac.

| How it showed | Fix |
| --- | --- |
| Each button led to the top of the page, and an alarm could be 1,700 px above the reader. | An action leads back to its section. Alarms stay at the top of the window. |
| A new move took Resume and Undo from a paused one. | The console asks first, and the answer names that migration, so a stale page cannot agree for another. Undoing older migrations was not built. |
| Pause on a move that had just ended gave an error page. | The list says that nothing was changed. |
| A frozen source, or a subscription that was retrying, had no alarm. | Both have one. The state is still `following` for the first minute, so that alarm goes by the lag. |
| A `REFRESH` that needs engine A was listed as an `INSERT`. | It is listed as a `REFRESH`. So is the first filling of a materialized view, which has the same query. |
| No pattern could name a table with a comma. | `\,`, from cluster version 7. An older controller would split there and move another table. |
| Move heeds case, and Find does not. | The refusal names the table that differs only in case. Ignoring case would make existing patterns move more tables. |
| On a phone the buttons covered their row. | They are pinned only on wide screens. |

**Tests.** The browser stories of `ConsoleTest` and `MigrationTest`, `EngineAOffTest` and `TablePatternTest`. The stories of the alarms and of the replacement were seen to fail on the old code.
The refusal of `\,` before version 7 has no test.
