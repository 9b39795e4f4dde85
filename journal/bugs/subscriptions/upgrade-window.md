# An upgraded subscription takes its first outline on trust

Found by a model tester of subscriptions. Still open, as `upgrade-window`. It is no regression.

**How it showed.** A subscription of e0207af34 was disabled over the upgrade. Meanwhile the source swapped two labels, or gave a new column of an archive a default that it lacked here. Rows were wrong under `following`.

**Cause.** A copy without an [outline](unproven-changes.md) stores the present one unchecked.

**Not tried.** The old stamp's length gives the count of columns, and the order of the labels could be compared.

**Test.** `SubscriptionProofsTest.whatTheLastReleaseStoredIsCheckedAtFirst`, which is expected to fail.
