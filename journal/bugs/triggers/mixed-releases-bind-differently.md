# During an upgrade, a proxy and engine A gave one write two shapes

Found by a model tester of upgrades, with fd38b102 on one side. No fault was needed.

| Newer side | How it showed | Cause |
| --- | --- | --- |
| Proxy | `XX000` for a `DELETE` with a locking subquery, on a table with only an update trigger | The older binder takes the lock for an update, and finds a trigger. |
| Proxy | `XX000` for a locking subquery beside a session value or a volatile `WITH` query | The proxy made the lock a step, which the older binder does not. |
| Proxy | `27000` for a row that another session had deleted | The older writer ignores `Page.onlyAsks`. |
| Engine | `0A000` for a locking subquery beside a volatile `WITH` query | The engine wanted a step that the proxy had not made. |
| Engine | `42P22` for a unique index over two collations | The older proxy's check leaves out `COLLATE`. |

`Division` covered how a bound statement is cut, but not these choices of the binder. They now hang on `Namespace.hasFirstRules`.
A statement's text says which rules its proxy used, and the engine follows. While an engine A is older, a proxy binds a statement with a
lock step again under the first rules. It hides from every engine an update trigger that the write cannot fire. It does not ask an older
writer about the rows of an earlier step's routines.

Cost: one more field in a statement's text. Until every engine A is upgraded, these writes keep the faults of fd38b102: a claim that moves a row
to another partition fires no insert or delete trigger, and a row that an earlier step's trigger has changed is passed over without `27000`.

Tests: `EarlierEngineTest`. The tester's script, with more statements, gave the same answers on both mixed pairs of real builds as on fd38b102.
