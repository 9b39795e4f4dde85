# Temporary tables pushed out the past of all others

**Showed.** Within the retention, `as_of` got `72000` once 32 MB of temporary definitions had come and gone. Their commits also used up the 40 MB for the rows of dropped tables.

**Cause.** The catalog forgot the oldest first, whatever it was.

**Fix.** It forgets temporary objects first. A read of such a time sees none of them. It is refused only in a session that has had temporary objects since before then, whose names could come to mean lasting tables.

**Tries.** At first they always went first. A model tester showed that a full past then forgot each one at once, so they now keep 8 MB of each bound (`PastTest`).

**Cost.** A second request for such a read. Lasting definitions [keep their bound](limits-that-stay.md), and a temporary table's foreign keys count among them.

**Test.** `AsOfTest.temporaryTablesDoNotCrowdOutThePastOfOthers`.

Found by: the review that made the list of known bugs.
