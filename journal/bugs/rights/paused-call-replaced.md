# A caller could replace the cursor of a paused definer function (B300)

Found by a model tester of rights.

**Showed.** A role fetched one row of a `SECURITY DEFINER` function in SQL, closed `"<paused call 1>"`, and declared its own cursor under that name. The next fetch ran its query as the function's owner.

**Cause.** A paused call was an ordinary cursor, made and read by `DECLARE` and `FETCH` in text.

**Fix.** `Portals` keeps paused calls under keys that no name makes, and a routine starts and reads them by calls. A name that is hard to guess, or to spell, was rejected: it rests on no text ever holding it.
The cursor of a `FOR` loop had the same fault towards a less trusted definer that the loop calls. It is now pinned, as in PostgreSQL.

Two more faults went with it. The paused query now has the authority of its body, so a `BEGIN ATOMIC` body needs no `USAGE` on its schemas (B310). And `CLOSE ALL` in a function no longer cuts short the statement that calls it from the unnamed portal.

**Cost.** None.

**Test.** `cases/definers.txt`.
