# A statement in parts stored B's wrong value from a verified table

**Found by** a model tester of the drift checks. `WITH paid AS (UPDATE payments ... RETURNING *) INSERT INTO ledger SELECT cents * 3 FROM paid` stored 0 for 231000693 under a planted fault, though `payments` was verified.

**Cause.** Each part was verified by its own tables. A later part gets the verified rows as a parameter, and names none.

**Cure.** A step is verified if any table of the client's statement is.

**Test.** `VerifiedPartsTest` stored 0 after an update, a delete and a locking read.

**Cost.** Those parts now run on both engines too.
