# Reading a NULL field of a NOT NULL domain failed

B176. Found by a model tester of applications.

**Showed.** An audit trigger that mentions `OLD` failed every insert.

**Cause.** Variables become parameters, which are tested against their domains.

**Fix.** Such a NULL is passed with the base type.

**Cost.** A second plan for the statement. `pg_typeof` and overloads see the base type of that NULL.

**Test.** `cases/routine-values.txt`.
