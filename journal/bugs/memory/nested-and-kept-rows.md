# Stored code ended a proxy in three ways (B242)

**Showed.** Cursors over a function, nested calls or triggers that each held some megabytes, and an index on 25 nested calls exhausted the heap.

**Cause.** A function's rows counted only until the `FETCH` ended. A statement held its largest step, not the sum over nested routines, and a `FOREACH` array and a handler's error were not counted. Each use of a parameter in an index copied its argument.

**Fix.** A function in `FROM` reserves its arguments until its rows end. `WorkMemory.nested` adds each level's largest step to those around it. Loops and handlers count what they keep. An index expression of over 500,000 parts gets `54001`.

**Cost.** Some rows count twice, so large routines get `53200` sooner.

**Test.** `GreedyRoutinesTest`.

Found by: a model tester of stored code.
