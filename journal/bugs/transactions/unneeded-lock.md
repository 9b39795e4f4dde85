# A locking subquery ran although the statement never got to it (in part open)

**Showed.** `coalesce(v, (SELECT ... FOR UPDATE NOWAIT))` failed with `55P03` for a row whose `v` was set. Without `NOWAIT` it waited, and kept a lock that PostgreSQL never takes.

**Cause.** Each locking subquery is a [step](../../decisions/locking-subqueries.md) that runs before its reader.

**Fix.** `Demand` derives from the plan the condition under which the rows are wanted, and a *probe* asks that first. Where it cannot be known beforehand, or the probe fails on a value, the lock is taken as before.
Probes are numbered after the steps, and none is sent while engine A has a node of fd38b102.

**Cost.** One read for each lock that stands under a condition.

**Measured.** Of 773 random statements, 740 were accepted, and all gave PostgreSQL's rows on both engines. With the row held by another session, 36 still met the lock only here.
Another 13 met it only in PostgreSQL, whose plan can compute a value that the answer does not need.

**Second fix.** Where no probe can tell, the lock is put off (`LateLocks`). Its reader then runs in the proxy, and takes the lock when it first asks for the rows (`LateRows`). That covers `MERGE`, `DO UPDATE`, settings, volatile values and a row that is tested again. All the reader's rows pass through the proxy.

**Open (`subquery-locks`).** A locking step would see the statement's own changes. So it is still taken before the statement, or a routine in it, writes one of its tables or sets a savepoint. Only a plain write's last lot is spared that, if nothing can ask afterwards.

**Failed try.** Skipping those too, and running the whole statement again if a changed row got to the lock. It drew its sequences twice.

**Test.** `cases/nested-locks.txt`.

Found by: the review that made the list of known bugs.
