# A password hash stopped its proxy

**Seen.** A model tester of writers sent `hash = crypt($1, $2)`. Once it ran in batches, 16 logins at cost 13 all got `40001`, as did a bystander's read. `repeat('1', $1)::numeric` held the proxy for a second.

**Cause.** A batch works out the functions of parameters on its network thread. [`BriefWork`](slow-constant-stops-proxy.md) ends that only at a pause, so one step of any length passed.

**Cure.** A batch makes only the calls that `CheapCalls` lists, on at most 8 KB of arguments. Before any other call it gives the statement back to its session's thread.

**Not chosen.** Judging the plan once cannot see the values' sizes. Looking at the clock after the work would still let the first slow call stop the proxy.

**Test.** `BatchLimitsTest.onlyCheapWorkOnShortValuesIsDoneInABatch`, and `plainCastsAndArithmeticStayInBatches` for the other side.

**Cost.** A statement with an unlisted function of its parameters or constants, or a cast of a longer value, takes the general path. Each listed call costs a look-up in a set, which we did not measure.
