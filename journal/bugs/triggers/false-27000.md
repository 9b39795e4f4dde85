# A row that another session deleted passed for one that a trigger had changed

From B165's fix. Found by two model testers of the fixes.

**Showed.** A false `27000`, which `WHEN OTHERS` then swallowed with the whole update.

**Cause.** The writer leaves both kinds of row out of its answer to a lock.

**Fix.** The proxy asks the writer which of the missing rows the transaction has left alone.

**Cost.** One more round trip when a row is missing. A writer of fd38b102 does not know the question, so the false error stays until the upgrade ends.

**Test.** `cases/triggered-writes.txt`.
