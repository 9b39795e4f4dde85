# Several children accept a parent that replaced their own (open)

**Shows.** An insert of two children waits for a transaction that deletes one parent and inserts it again. It then succeeds, and PostgreSQL gives `23503`. No orphan is stored.

**Not fixed.** The cause has not been traced, and no fix has been tried.

**Test.** The open case `replaced-parent` in `cases/rechecks.txt`.
