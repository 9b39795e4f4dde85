# A new enum label works in the transaction that adds it (B54)

**Seen.** PostgreSQL gives `55P04` until that transaction has committed. Here the label can be used at once.

**Cause.** The staged type is complete, and nothing marks its new labels.

**Open.** No fix was tried. The manual promises this use, so a refusal would break migrations that work today, and nothing wrong is stored: the label and its rows commit together.

**Test.** `cases/new-labels.txt`, expected to fail.
