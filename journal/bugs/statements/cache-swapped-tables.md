# The result cache answered for swapped tables

B152. Found by a model tester of the engines.

**Showed.** A query on two similar tables got the answer of the same query with the two swapped.

**Cause.** The key listed the tables in the order of their look-ups, which differs between a bound plan and one made from a template.

**Fix.** The key lists them by slot too.

**Cost.** None.

**Test.** `cases/shortcuts.txt`.
