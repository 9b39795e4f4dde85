# A sequence with another name stayed at 1

B207, found by a model tester of subscriptions.

**How it showed.** Ids repeated after the cutover.

**Cause.** Sequences were paired by name, and the rest dropped without a word.

**Fix.** They are also paired by the columns that they serve. A cutover that freezes the source refuses a used sequence with no counterpart.

**Cost.** None.

**Test.** `SubscriptionCutoverTest`.
