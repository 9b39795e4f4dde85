# A cutover ended the connection with which its test watched it

Found by CI, on a busy machine.

**Showed.** `SubscriptionCutoverTest.aCutoverThatFailsInItsPauseIsUndone` got `57P01` from the source.

**Cause.** The test polled in the source's database just as the freeze ended its sessions, as it must.

**Fix.** It polls from another database. Its assertions are the same.
