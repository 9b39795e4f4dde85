# A procedure's last part committed apart from its pipeline

Found by a model tester of the fixes.

**Showed.** A debit stayed though the credit after it failed.

**Cause.** A procedure that had committed once always committed its rest.

**Fix.** It does so only as the last statement. Until the shared transaction ends, a refusal becomes `08007`.

**Cost.** None.

**Test.** `HandlersTest`.
