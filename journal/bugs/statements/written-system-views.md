# B255: a write to a system view gave an administrator 42501

Found by the review that made the list of known bugs.

**Cause.** The binder knew no role, and gave everyone the answer that an ordinary role gets.

**Fix.** A write that PostgreSQL would let the role make gets `0A000`, which no handler catches. Such writes never worked, and would be a feature.

**Test.** `MissingFeaturesTest`, and `cases/written-system-views.txt` for an ordinary role.
