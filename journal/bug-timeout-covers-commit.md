# `statement_timeout` covered the commit

**Showed.** A `WITH HOLD` cursor or a deferred check got `57014` at the commit, where PostgreSQL lets it finish. The statement had no effect, so no answer was wrong.

**Cause.** The [fix for a role's time limit](bug-ways-round-the-time-limit.md) gave both limits one clock.

**Fix.** When a commit begins, the clock goes on only for `turntable.time_limit`. A commit that waits for a new index stays under both, since PostgreSQL builds that within a statement.

**Test.** `cases/timeouts.txt`, against PostgreSQL. Both cases failed before.
