# A frozen controller kept its temporary slot and locks on the source

Found by a model tester of the operator's tools.

**Showed.** With the two slots that the manual asks for, the next controller stayed `stopped`, and an `ALTER TABLE` on the source waited.

**Cause.** The next controller ended the old one's sessions only on this side.

**Fix.** Sessions that hold something on the source take a shared advisory lock as their mark, and a successor ends those. Their `application_name` is the user's to choose.

A model tester of this fix found that it stopped subscriptions whose source hides `pg_stat_activity` or `pg_terminate_backend`. A lack of those rights is now passed over (`HardenedSourceTest`).

**Test.** `SubscriptionControllersTest.theNextControllerEndsTheSessionsOfAFrozenCutover`.
