# `CLOSE ALL` in a function cut short the cursor that called it

Found by a model tester of the fixes.

**Showed.** `FETCH ALL` gave one row of six, with no error. `CLOSE` by name was accepted too.

**Cause.** Only the unnamed portal was taken to be running.

**Fix.** A portal knows while it starts or reads. `CLOSE ALL` spares it then, and `CLOSE` gets `24000`.

**Cost.** None.

**Test.** `cases/definers.txt`.
