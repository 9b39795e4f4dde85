# Two large updates lost a change to a row that had got a new key

**Found by** a model tester who checked a record of fast clients against the promises. With no fault, `+1` and `+100` left 100.

**Cause.** A large write follows a row to its new primary key, and then claims its region again. That region covered the new key, but when it was compared with other claims, only the keys of its draft were walked.
So two claims on the new key were granted. Nothing caught it later, as both had one tenure.

**Cure.** `CatchUp.overlaps` heeds the keys that its rows have moved to.

**What that caused.** A model tester then got a false `40P01`. The write kept its old claim, which by now covered the new key, while it waited for the rival's. It now withdraws that first, as it does beside a row's lock.

**Test.** The case "it waits for another that has changed one of its rows under a new key" in `two-large-writes.txt` gave 100 for PostgreSQL's 101, and later the `40P01`.

**Cost.** One look-up for each moved row and rival claim.
