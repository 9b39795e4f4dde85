# A paused proxy's sessions were said not to exist

Found by a model tester of the promises. Partly open, as `paused-sessions`.

**Showed.** Three seconds into a proxy's pause, its session's snapshot gave `22023`, `pg_terminate_backend` gave false, and `pg_stat_activity` lacked it. The session later committed.

**Cause.** Only proxies in the fleet were asked, and a silent one leaves it after 1.3 s.

**Fix.** Before a session is called gone, the proxies of the last minute are asked too. One that is silent means `40001`. A lost machine costs such calls a second and a refusal, for a minute.

**Left.** By reading, a call that joins another's dial to a cut-off proxy, which then fails early. Longer pauses, which cannot be told from a lost machine. And `pg_stat_activity` answers with the sessions that it can reach, since operators need it most during a fault.

**Tests.** `SilentProxyTest`.
