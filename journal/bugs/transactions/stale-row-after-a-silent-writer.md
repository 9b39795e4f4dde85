# A locking read missed the last writer's commit

The scenario "takeover during a commit" began to fail on its second seed: one session's increment committed, and the other's `SELECT ... FOR UPDATE` returned the old value. That transaction
then got `40001`, so no update was lost.

The increment's writer had slow links to the catalog, and its reply took 1.1 s. The next writer asked it for the table's locks, gave up after a second, and went on from the request's
read point, which was from before that wait. It took a new one only when a hand-over had succeeded.

A writer that has waited and got no locks now takes a new read point too. We did not find out which change had made the reply slower. The new detours through engine nodes are the likeliest.
