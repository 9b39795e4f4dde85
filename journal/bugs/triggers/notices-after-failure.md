# Notices came for the rows after one that failed

Found by a model tester of stored code.

**Showed.** An insert whose third row had a taken key also sent its trigger's notices for the fourth and fifth.

**Cause.** A lot's triggers and functions all run before its writer sees any row.

**Failed try.** Writing each row with a notice by itself made a load of 5,000 rows take 18.6 s for 1.3.

**Fix.** Notices wait with the lot (`Notices`). If it fails, it is halved until the row is found (`FailingRow`), and the later notices are dropped.

**Cost.** A notice can come up to 2,000 rows or 1 MB late. A lot with notices that fails takes about a dozen more round trips.

**Test.** `NoticesTest`.
