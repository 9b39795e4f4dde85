# Reading `turntable.evidence` ran a role's code as the administrator (B301)

Found by a model tester of rights.

**Showed.** A trigger's branch that never ran added a column with `DEFAULT f()`. The trial of that statement called `f`, in the session of whoever read the view.

**Cause.** A trial worked out any value that was not declared volatile, and a role declares what it likes. A partition's bound and the argument of `currval` were two more ways.

**Fix.** A trial marks its session, and no routine starts while the mark is there. Apart from that, a trial works out no value that needs the session. A new column's default is not needed, as the table counts as empty.

**Cost.** A partition whose bound calls a stored function, or reads the session, can no longer be checked ahead of time.

**Test.** `PlantedCodeTest.aTrialRunsNothing`.
