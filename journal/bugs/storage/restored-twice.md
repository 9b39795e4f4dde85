# Two restores of one backup were not told apart

**Showed.** In a test: two members were founded anew, and the first kept its earlier disk. The catalog went on from that disk, whose files the newly restored blob disks would lack.

**Cause.** Machines restore without talking, so only the first member's disk has the random half of the origin. The others learnt the earlier one from it.

**Fix.** A log grows only once every founder has voted. So a founder that has never run stops if it meets a grown log and no leader.

**Cost.** A founder that a forced recovery left out before its first start must be started empty, unless the catalog has a leader then.

**Test.** `ForeignDisksTest.newFoundersDoNotGoOnFromTheFirstMembersEarlierDisk`.

Found by: the review of the first fix for B217.
