# Checks after CI refused 73ee2625

[The entry of that refusal](../bugs/checks/faults-test-beside-others.md) has the tries to repeat it, and what changed.

| Full CI on | Result |
| --- | --- |
| 14911211 | `faults` failed in `S3ClusterTest`, `MigrationTest` and `SerializableTest`, beside `answers`. Six other jobs passed, and it was stopped in the simulation. |
| 433eaa72 | Passed in 1,773 s: `faults` 1,026, the six middle jobs 528, and `simulation` 216. |

That is over the aim of 20 minutes. The order was chosen to pass on a host that withholds processor time.

## The promise check

| Seed | Commit | Faults | Verdict |
| --- | --- | --- | --- |
| 120001 | 433eaa72 | The usual | Held |
| 120002 | 433eaa72 | `replace` | Held |
| 120003 | 433eaa72 | None | Held |
| 120004 | 756bdfd1, the last fix | The usual | Held |

Three model testers worked on 73ee2625, and two on the fixes. None saw an acknowledged write lost. Each of their finds has an entry under `bugs/`.

## Not checked

- No tester has tried the fix for `bytea` constants.
- The demo, the whole replay, the shared cases, and the promise check under `stop,restart` and `zones` were not run on these fixes.
- `unconfirmed-holds`, `row-literals` and `small-answers` have had no attempt.

## Leads

- After an upgrade from fd38b102, `check` named a duplicate under an index on `lower`. The changelog warns of such rows, but it was not confirmed that the old release stored this one.
- A half-upgraded, overloaded cluster broke the promises of waits, refusals and gapless serials. A string of four statements waited 10.7 s under overload and cut links.
- `TRUNCATE` of a partition once passed the session's own open cursor, where PostgreSQL gives `55006`.
- Frequent swaps of unique values slowed a subscription to 6 transactions a second, and its comparison did not end in two minutes.
- `SELECT DISTINCT` of a subquery, ordered by a copy with other qualifiers, gets `42P10`.
