# `to_char` padded a negative interval with one zero too many

**Showed.** `DDD` of -42 days was `-042`, and in PostgreSQL `-42`. So were `IDDD`, `WW`, `IW`, `Y,YYY` and the fractions of a second.

**Cause.** PostgreSQL widens some fields for a sign, and counts the sign in the width of the others. `DateWriter` widened all but `DD`.

**Fix.** It has one helper for each rule. The day of the year also wraps round at 32 bits, as PostgreSQL's does.

**Test.** `cases/small-statements.txt` compares 36 patterns on 25 intervals, plain, with `FM` and with `th`.
