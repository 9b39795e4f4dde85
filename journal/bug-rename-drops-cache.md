# A rename drops the cached values of a sequence (open)

**Shows.** With `CACHE 10`, the second draw gives 11 if the sequence was renamed in between, and 2 in PostgreSQL. No value is given twice.

**Not fixed.** The cause has not been traced, and no fix has been tried.

**Test.** The open case `rename-drops-cache` in `cases/sequences.txt`.
