# One large value ended the controller

B210, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** It ran out of memory at each start.

**Cause.** Nothing bounded a message, and the driver makes room for one before it reads it.

**Fix.** A filter reads each message's length before the driver does, and the subscription stops with the size. A check after the driver was tried first, but comes too late for a row larger than the heap.

**Cost.** The filter is put in by reflection, so a new driver may break it, which every subscription test would show. Such a row cannot be skipped.

**Test.** `SubscriptionChangesTest`.
