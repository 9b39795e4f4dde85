# A count of requests depended on the clock (B146)

Found by CI.

**Showed.** `IndexTest.aColdLookUpTakesAtMostThreeMoreRequestsThanOneByKey` got 6 requests where it allowed 5.

**Cause.** A node times its first request, and [fetches whole files](../../decisions/cold-reads.md) if the store seems slow. The test compares two new nodes. With each request made to take a set time, the counts were:

| A request takes | By key | By index |
| --- | --- | --- |
| 0 to 10 ms | 3 | 6 |
| 30 or 100 ms | 2 | 4 |

So one pause in the first node's first request gives a limit of 2 + 3, and the second node then makes its usual 6. Both nodes did as designed, and the test was wrong to compare them.

**Fix.** `FileStore` is given its stopwatch, and the fixture's does not follow the real clock. That also steadies the other tests that count requests.

**Test.** The same one, with the same limit. It now runs for a fast and for a slow store.
