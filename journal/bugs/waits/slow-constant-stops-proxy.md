# One client's slow expression stopped its proxy

**Seen.** A model reviewer suspected it, and a model tester showed it: once `SELECT $1 ~ $2 ...` ran in batches, a costly pattern held the network thread for minutes. No time limit or cancel reached it.

**Cause.** A batch works out the functions of a statement's parameters, to raise their errors as PostgreSQL does. `Effort.pause` does nothing without a `WorkMemory`, and a network thread had none.

**Cure.** A round reads each request and checks its constants under `BriefWork`. That has 1 MB, and ends the work at the first pause after 2 ms. The statement then runs on its session's thread.

**Not chosen.** Keeping every plan with such a constant out of batches would catch `$1::int` and `lower($1)`, which drivers and applications send all the time. It would also leave the reading of values unbounded.

**Test.** `BatchLimitsTest.aCostlyExpressionOfParametersObeysItsTimeLimit`. Without the cure its write hung the proxy.

**Cost.** Two bindings of a scoped value for each request, which we did not measure, and 2 ms for a statement that is given back.
