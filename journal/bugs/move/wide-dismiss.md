# One Dismiss took more than the operator chose, and the console misled

B234, found by a model tester of the console.

**How it showed.** A double click took two rows, and a busy application pushed others into `(others)`. An undo left 1,008 tables on B without a word. Seven smaller things were false or hidden.

**Cause.** The page loaded anew between the clicks. The longest silent row gave way, whoever had sent it.

**Fix.** The page ignores a second click, and any click just after rows have moved, and says what was dismissed. Rows are shared within one application first. An undo's note counts what it leaves. Subscriptions' own tables are not counted, and a stopped one raises an alarm.

**Cost.** A row's button ignores the pointer for 0.7 seconds after it appears. `tables` and `tables_copied` of a subscription that is not running are null.

**Test.** `ConsoleTest`, `MigrationTest` and `MoveReportsTest`. The samples' share of the engines' time has none.
