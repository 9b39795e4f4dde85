# Tests that were weaker than in fd38b102 (B272)

Found by a model's review of the design. A model that had changed none of these tests restored or confirmed each. All runs were on four cores of a busy machine.

| Test | Now | What it showed |
| --- | --- | --- |
| `SparkClusterTest.aLostDriverCostsOnlyTime` | Restored | It failed, and [the product changed](../../decisions/lost-driver.md). |
| `MigrationTest` | Restored: 299 statements in one request | It passes. The refusal is traced below. |
| `SerializableTest` | Restored: cases side by side, and still with the real time limits | It passes with 4 at a time and with 32. The one failure in CI did not come again. |
| `ThreeWays.load` | Restored: 60 s | Only `large-tables.sql`, which fd38b102 did not have, keeps 300 s. |
| `StoredClusterTest` | Restored: the archive of a4f7e0ac has concurrent updates, now on both engines | It passes. The old search of the log for an amount is left out: only merged increments put one there, and they are gone. |
| `round-trips.txt` | The figure that rose to 2.1 is 2.0 again. The median is confirmed. | See below. |
| The simulation's balancer | Confirmed | See below. |

`OlderNamespaceTest` is new, and fails without the line that leaves composite types out.

## The refusal in `MigrationTest`

A `CREATE TABLE` in a transaction makes about six round trips. A request becomes a script after 375 of them, and must get that far within its 9 seconds.
The same request was sent to a new cluster on two cores, beside busy loops:

| Busy loops | A round trip | Result |
| --- | --- | --- |
| 0 | 1 ms | Done in 2 s |
| 6 | 4 ms | Done in 6 s |
| 16 | 10 ms | Done in 17 s |
| 30 | 20 ms | Done in 29 s |
| 48 | 35 ms | `40001` after 9.6 s, at the 36th statement |

So it is the [stated limit](../waits/many-short-waits.md) of 24 ms, which the promise of ten seconds needs, and no stuck request. The message blames the catalog, since that was the step under way.
CI's own log of the refusal is lost, so this repeats its kind and not that very run. Three of each statement's trips only confirm the definitions, and could perhaps be fewer.

## Round trips

On eight seeds of the same code the first figure was 3.3 to 3.8, and the last 1.5 to 2.2. One seed within 0.35 would fail by chance after about one harmless change in four.
A real extra trip moves every seed, and so the median, which has the same 0.35. Four more seeds are bounded besides. No record is now higher than in fd38b102.

Measuring six times as many commits steadied the last figure to between 1.7 and 2.0. Doing so for the first one hides what it measures, the first commits on cold tables: it fell to 2.1. So both stay as they are.

## The balancer

It changed in two ways. It asks `Fleet.limps`, as `/accepting` does. And a session on the sound proxy runs in that proxy's process, where it used to freeze with the other one.
The only such drill in fd38b102 had slow links, and freezes nothing.

| Drill of a zone and its proxy: the longest late stall, limit 200 ms | The balancer of fd38b102 | Today's, with a proxy that never sends clients away |
| --- | --- | --- |
| Slow links | 35 ms on 10 seeds | 1,481 ms, so it fails |
| Stutter | 19 ms on 2 seeds | 14 ms |
| Quick stutter | 82 ms on 2 seeds | 48 ms |

The product passes with the old balancer, and the old drill still catches the fault that it is there for.

**Gap.** The two stutter drills, which are newer, do not notice on their one seed that a proxy keeps its clients. So no test covers the use of `keepsStalling` in `Dismissal`.

## Scripts that were played again

`GeneratedInterleavingsTest` gave a script up to three tries if it failed while the machine stood still. It now has one, and the transcript mentions the stall. Its 788 scripts passed in one run.

## The refusal in `S3ClusterTest`

It did not come again, even beside 40 busy loops on two cores, where the load took 10.9 s. But the load has a fixed wait: it takes 3.0 s, and the next one 0.45 s.

It is the first upload after a new key. The node still signs with the old one, and SeaweedFS refuses without reading the body. The SDK sees only a broken connection, and sends it four times in 2.6 s.
Only then does `S3Store.refusalBehind` learn of the refusal, so that the key is read again. Those seconds count against the request's patience of 6, which makes them the likeliest cause.

**Not fixed.** Asking for the refusal after the first broken attempt would save about 2 s.
