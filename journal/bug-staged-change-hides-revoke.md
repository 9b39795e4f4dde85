# A staged change hid a later `REVOKE` or `DROP ROLE` (B81)

**Showed.** After `BEGIN; ALTER ROLE me SET ...` a revoked membership still read. A dropped administrator got its rights back in the same way.

**Cause.** A transaction's copy of an entry lay over the committed one, even if that had since changed. A dropped role fell back on its entry from the
login.

**Fix.** A staged change whose entry has changed gives `40001` at the next statement. If it only set a role's password or settings, the committed role
shows instead, so the statement gets PostgreSQL's `42501`; the commit still fails. A dropped role is its name and nothing else. The first try gave
`40001` for both, which was safe but not PostgreSQL's answer.

**Test.** `cases/rights.txt`, `HiddenValuesTest`.

**Independent try.** Four other staged changes hid nothing.
