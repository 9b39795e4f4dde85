# Materialized views had other rows after the cutover

Found by a model developer who followed first-move.md against PostgreSQL 18.6.

**How it showed.** A view of totals showed 2001052.00 here and 2001073.00 on the source, after a cutover that succeeded.

**Cause.** The manual's step ran each view's query here, at another moment than the source's last refresh.

**Fix.** The cutover compares each view and copies its rows. A refresh in the pause was rejected, since a view that holds a month's end would change. A refusal was too, since nobody can refresh both sides at one commit. Any refresh rewrites the view's row in `pg_class`, which tells what to read again in the pause.

**Cost.** Each filled view is read on both sides, and one that differs passes through a temporary table. A view that is refreshed during the cutover lengthens the pause.

**Test.** `SubscriptionCutoverTest`.
