# The source gives out sequence values after the cutover

Found by a model tester of subscriptions. It is open in part, as `source-draws`.

**How it showed.** A `READ WRITE` client drew up to 638 there, and the first value here was 605.

**Cause.** No trigger can guard a sequence.

**Fix.** A draw during the pause now fails the cutover. A later one is not stopped. Lowering each sequence's maximum would stop it, but going back to the source by resetting its default, as released, would then leave every sequence exhausted.

**Cost.** The pause reads each sequence twice more.

**Test.** `SubscriptionCutoverTest`.
