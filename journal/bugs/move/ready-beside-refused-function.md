# The dry run called a table ready though its default could not run

B271, found by a model tester who restored real schemas.

**How it showed.** A column's default called a function that makes a table `ON COMMIT DELETE ROWS`. The dry run named the function, and called the table `ready`. It also gave a syntax error for each function of an extension.

**Cause.** A table's verdict came only from the statements seen on it. An extension's function keeps the extension's name in place of a body.

**Fix.** `turntable.evidence` reads the functions behind each table as it is asked (`TableCode`), and has the verdict `refused`. A session can plan only in its own database, so the dry run asks in each.
Recording the refusal at the controller, as a blocked write, was rejected. It would hold the table on A, which refuses the function too, and would outlast a mended function.

**Cost.** Reading the view plans each such function once, and a trigger's function once for each trigger.

**Test.** `DryRunTest.aTableIsNotReadyIfAFunctionBehindItIsRefused`.
