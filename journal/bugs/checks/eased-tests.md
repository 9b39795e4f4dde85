# Tests that had been eased (B148)

Found by a model reviewer of the tests, who wrote none of the eased ones. No strict form showed a wrong answer or a loss.

| What was eased | Strict enough? | Now |
| --- | --- | --- |
| `flakes-isolated` | Yes: limits, seeds and assertions are unchanged | The `40001` and `08007` under overload are still untraced. |
| `drill-eased` | No: a proxy was only ever slow. The balancer and the excuse match the manual. | Its zone's drill is also lossy, and stutters in both ways, within the same limits. No drill has a limping proxy without a balancer. |
| `referee-excuses` | No: another's mere lock, or one's own `LOCK` or plain insert, excused `40001` | These no longer do. It still goes by table, and `SerializableTest` by row. Two holders just after a crash stay excused. Seeds 4001076 and 4001559 pass as plain scripts, but may no longer give the flagged ones. |
| `pieces-avoided` | No | `ReplacedRowsTest` has its `BEGIN; ...; COMMIT` form back, and one that is shown to run as a piece. |
| `oracle-eased` | Yes | Under 15.20 no recorded answer counts. PostgreSQL's dump is skipped only if it cannot restore that itself. |
| `inferred-fixes` | Not for the frozen subscriber | `SubscriptionFrozenControllerTest` stops a real process. `StaleWaitsTest` forces its order of events. The stale `FOR UPDATE` read still rests on one seed's timing. |
| `GeneratedOnSparkTest` | No: its old test had come to tolerate pauses | `smallTables` has the real limits again. |
| `large-grammar.txt` | It lost `ARRAY(SELECT q + a.k ...)` with no reason given | Spark refuses that form with `0A000`. The manual now lists it as a blocker. |
| `SubscriptionGapsTest` | No: after a swap of names it left out the column that has the values | It compares every column again. |
| `SubscriptionsTest`, `MoveReportsTest` | No: they stop nodes while they tolerate pauses | The three tests that stop a node have the real limits. |
| `ClusterSimulationTest`, seeds shared among JVMs | No: the replayed seed followed 49 others in place of 99, and a leak had half as long to show | Each series has [one JVM again](simulation-keeps-runs.md). |
| `ClusterSimulationTest`, drills in five parts | Yes: the parts and `soDoesAZoneWhoseProxyLimpsToo` have each drill once, with the same seed and limits. Only the real time that they may take has grown. | The two marks of expected failure, one of which hid twelve scenarios, are [gone](../waits/late-simulation-failures.md). |
| `HandlersTest` | Yes: the refusal still arises inside the handler's block, and must reach the client. A new check no longer causes one, as in PostgreSQL. | Unchanged. |
| `CatalogStateTest`, `StartOfThePastTest` | Yes: a call has one more argument, which leaves out temporary objects. Neither test has any. | Unchanged. |
| `FailuresTest`, `LargeTableTest`, `FormerTablesCheckTest`, `SubscriptionFixture`, `ExecutorTest`, `StoredClusterTest`, `IndexTest`, `SerializableTest` | Yes | Moved, renamed or stricter. The turns that `StoredClusterTest` no longer makes are still in the archive of c0b366e6. |
