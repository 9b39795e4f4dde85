# The deadline started again every 16 statements (B114)

**Showed.** One string of 100 statements waited 15 seconds through two stalls.

**Cause.** `RetryBudget.goOnToNext` forgot the waits so far, so that a long script could finish.

**Fix.** A request has one deadline. For a long script, it is also put off by a tenth of the time that finished statements ran, but never to more than nine seconds ahead.

**Test.** `RetryBudgetTest`.

**Left as it is.** After a request's first four seconds, a step of under 100 ms counts as no wait. Many such steps on a lossy link can add up to more than ten seconds.

**Independent try.** None yet.
