# A refusal inside a routine

Found by a model tester of stored code, and by the model that listed the promises.

**Showed.** A stable function got `40001` if it read a column that was added while its statement ran. After a procedure's commit, or a freed advisory lock, any refusal becomes `08007`.

**Cause.** Older rows were never read under a newer column. A statement that has entered a routine is never started again.

**Fix.** A read may use a column that was added without a rewrite, also under `REPEATABLE READ`. It may also use a text column that has only been lengthened.

**Open,** as `routine-refusal`: any other change of type, and the `08007`. `40001` would have the client repeat what is committed, and a freed lock cannot be taken back once another has held it. Giving the answer would take resuming a procedure at its last commit, which was not tried.

**Test.** `cases/routine-differences.txt`.
