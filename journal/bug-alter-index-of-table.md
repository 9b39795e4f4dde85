# `ALTER INDEX` does not rename a table (open)

**Shows.** PostgreSQL lets `ALTER INDEX ... RENAME` take any relation. Here a table gives `42809`.

**Not fixed.** The cause has not been traced, and no fix has been tried.

**Test.** The open case `alter-index-of-table` in `cases/small-statements.txt`.
