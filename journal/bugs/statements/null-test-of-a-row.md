# A null test computed its row once for each field

B167. Found by a model tester of others' bug reports.

**Showed.** `IF charge(1) IS NOT NULL` took 300 cents for a charge of 100.

**Cause.** The binder made one test for each field, each with a copy of the operand.

**Fix.** An operand that calls a stored or volatile function goes to one function, which tests all the fields.

**Cost.** During an upgrade, an older engine B lacks that function. It needs it only for a row that a volatile built-in function picks.

**Test.** `cases/single-calls.txt`.
