# A failing constant told of a barrier view's hidden rows (B303)

Found by a model tester who read other systems' bug reports.

**Showed.** `CASE WHEN code > guess THEN 1 / z = 1 ELSE true END` failed only if a hidden row passed the guess.

**Cause.** Calls on constants and parameters went below the barrier, in trust that the proxy would raise their errors before any row. It does not for a routine with variables, for numeric arithmetic, or in a column that nothing reads.

**Fix.** Only what cannot fail goes below: a listed call, or constants that have been worked out without an error. In a write, which has no barrier in its plan, any other bound is put under a `CASE` on the view's own conditions.

| Rejected | Why |
| --- | --- |
| Closing the three gaps in the proxy's check | The barrier would still rest on every path making that check. |
| Having the proxy compute such bounds as session values | Those are lifted only if a statement has no other call in the proxy, and would fail where a guard spares them. |
| Refusing such writes | They worked in the last release. |

**Cost.** Through a barrier view, `id = $1 + 1` or a cast of a text parameter no longer uses a key or an index.

**Test.** `HiddenRowsTest.noErrorComesFromAHiddenRow`, `BarriersTest` and `cases/barrier-views.txt`.
